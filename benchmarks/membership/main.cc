// Measures the slowest write while five monitors shrink to three, are all replaced and grow to five again,
// and while leaders are paused. Fails if a write fails or is lost, or if a map subscriber loses the monitors.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "cli/deploy/local_processes.h"
#include "client/monitor_admin.h"
#include "common/file.h"
#include "seqlink/cluster_client.h"
#include "seqlink/log.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::benchmark {
namespace {

using namespace std::chrono_literals;
using test::unwrap_result;

void wait_until(const char* description, const std::function<bool()>& condition) {
  for (const TimePoint deadline = Clock::now() + 60s; !condition(); std::this_thread::sleep_for(10ms)) {
    if (Clock::now() >= deadline)
      throw std::runtime_error(fmt::format("timed out waiting until {}", description));
  }
}

// Without a path the file is not reloaded, so only the monitors can report a new member list.
ProcessConfig load_fixed_config(const deploy::ClusterLayout& layout) {
  ProcessConfig config = unwrap_result(load_process_config(layout.get_config_path(deploy::kAdminName)));
  config.path.clear();
  return config;
}

void run_subscribers(const std::filesystem::path& directory, std::size_t subscriber_count) {
  const ProcessConfig config = load_fixed_config({directory});
  std::vector<std::unique_ptr<ClusterClient>> subscribers(subscriber_count);
  for (auto& subscriber : subscribers) subscriber = unwrap_result(ClusterClient::create(config));
  for (const auto& subscriber : subscribers) unwrap_result(subscriber->wait_for_map(60s));
  fmt::print(stderr, "subscribed\n");
  for (const auto& subscriber : subscribers) {
    wait_until("every subscriber has the new map",
               [&] { return subscriber->find_daemon("daemon.0").has_value(); });
  }
  fmt::print(stderr, "updated\n");
  std::this_thread::sleep_for(1h);
}

// Child processes, because 2,400 subscribers need 36,000 descriptors.
class SubscriberProcesses {
 public:
  SubscriberProcesses(const std::filesystem::path& directory, std::size_t subscriber_count) {
    constexpr std::size_t kSubscribersPerProcess = 200;
    for (std::size_t first = 0; first < subscriber_count; first += kSubscribersPerProcess) {
      const auto log_path = directory / fmt::format("subscribers-{}.log", first);
      const std::string count = std::to_string(std::min(kSubscribersPerProcess, subscriber_count - first));
      processes_[log_path] = unwrap_result(
          deploy::ChildProcess::start_program({deploy::get_sibling_program_path("membership_benchmark"),
                                               directory, "--child", "--subscribers", count},
                                              log_path));
    }
  }

  void wait_for_line(const char* line) const {
    for (const auto& process : processes_) {
      wait_until(line, [&] { return read_file(process.first).value_or("").find(line) != std::string::npos; });
    }
  }

 private:
  std::map<std::filesystem::path, deploy::ChildProcess> processes_;  // By log path.
};

// Puts a new key each millisecond, whether or not earlier puts have completed.
class OpenLoopWriter {
 public:
  explicit OpenLoopWriter(const ProcessConfig& config)
      : client_(unwrap_result(MonitorClient::create(config))) {}

  std::int64_t take_max_latency_ms() { return max_latency_ms_.exchange(0); }

  void stop_and_verify() {
    thread_ = {};
    wait_until("every write is confirmed", [this] { return confirmed_count_ == started_count_; });
    ListOptions options{.limit = kMaxListEntries, .keys_only = true};
    std::uint64_t stored_count = 0;
    for (ListPage page{.has_more = true}; page.has_more; stored_count += page.entries.size()) {
      page = unwrap_result(client_->list_keys(options));
      if (page.has_more) options.start_after = page.entries.back().key;
    }
    fmt::print("confirmed_writes {} stored_writes {}\n", started_count_, stored_count);
    if (stored_count != started_count_) throw std::runtime_error("a confirmed write is lost");
  }

 private:
  void write_keys(const std::stop_token& stop_token) {
    for (TimePoint time = Clock::now(); !stop_token.stop_requested(); time += 1ms) {
      std::this_thread::sleep_until(time);
      client_->put_value_async(std::to_string(started_count_++), std::string(100, 'v'),
                               [this, time](const Result<WriteResult>& result) {
                                 max_latency_ms_ =
                                     std::max<std::int64_t>(max_latency_ms_, (Clock::now() - time) / 1ms);
                                 if (result) ++confirmed_count_;
                               });
    }
  }

  std::uint64_t started_count_ = 0;  // Owned by thread_ while it runs.
  std::atomic<std::uint64_t> confirmed_count_ = 0;
  std::atomic<std::int64_t> max_latency_ms_ = 0;
  std::unique_ptr<MonitorClient> client_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { write_keys(stop_token); }};
};

class LocalCluster {
 public:
  explicit LocalCluster(const std::filesystem::path& directory)
      : layout_(unwrap_result(
            deploy::create_cluster_layout(directory, unwrap_result(deploy::make_local_cluster_spec(5, 1))))) {
    for (const std::string& name : layout_.list_names("monitor")) start_process(name);
  }

  [[nodiscard]] const ProcessConfig& get_initial_config() const { return config_; }
  std::string find_leader() { return unwrap_result(admin_.list_members()).leader_name; }
  void signal_process(const std::string& name, int signal_number) {
    processes_.at(name).send_signal(signal_number);
  }

  void start_process(const std::string& name) {
    processes_[name] = unwrap_result(deploy::ChildProcess::start_program(
        deploy::make_process_arguments(layout_, name), layout_.get_log_path(name)));
  }

  void add_monitor(const std::string& name) {
    const Address address = unwrap_result(deploy::find_free_loopback_addresses(1)).at(0);
    unwrap_result(deploy::add_process(layout_, {.name = name, .address = address}));
    unwrap_result(deploy::set_monitor_address(layout_, name, address));
    start_process(name);
    wait_until("the new monitor votes",
               [&] { return unwrap_result(admin_.add_member(name, address)).find_member(name)->is_voter; });
  }

  void remove_monitor(const std::string& name) {
    unwrap_result(admin_.remove_member(name));
    processes_.erase(name);
    unwrap_result(deploy::remove_monitor_address(layout_, name, {}));
    std::this_thread::sleep_for(1s);
  }

 private:
  deploy::ClusterLayout layout_;
  ProcessConfig config_ = load_fixed_config(layout_);
  std::unique_ptr<MonitorClient> client_ = unwrap_result(MonitorClient::create(config_));
  MonitorAdmin admin_{*client_};
  std::map<std::string, deploy::ChildProcess> processes_;
};

// Each removal takes the leader, if that is one of the old monitors.
void replace_monitors(LocalCluster& cluster) {
  auto old_monitors = cluster.get_initial_config().messenger.peer_addresses;
  for (int step = 0; step < 7; ++step) {
    if (step >= 2) cluster.add_monitor(fmt::format("monitor.{}", step + 3));
    if (old_monitors.empty()) continue;
    const auto leader = old_monitors.find(cluster.find_leader());
    cluster.remove_monitor(
        old_monitors.extract(leader != old_monitors.end() ? leader : old_monitors.begin()).key());
  }
}

void run_benchmark(const std::filesystem::path& directory, std::size_t subscriber_count, int pause_count) {
  LocalCluster cluster(directory);
  const SubscriberProcesses subscribers(directory, subscriber_count);
  subscribers.wait_for_line("subscribed");
  OpenLoopWriter writer(cluster.get_initial_config());
  std::this_thread::sleep_for(2s);
  fmt::print("start_max_latency_ms {}\n", writer.take_max_latency_ms());

  replace_monitors(cluster);
  cluster.start_process("daemon.0");
  subscribers.wait_for_line("updated");
  fmt::print("replacement_max_latency_ms {}\n", writer.take_max_latency_ms());

  std::vector<std::int64_t> latencies_ms;
  for (int count = 0; count < pause_count; ++count) {
    const std::string leader = cluster.find_leader();
    cluster.signal_process(leader, SIGSTOP);
    std::this_thread::sleep_for(1500ms);
    std::ignore = cluster.find_leader();
    cluster.signal_process(leader, SIGCONT);
    std::this_thread::sleep_for(500ms);
    latencies_ms.push_back(writer.take_max_latency_ms());
  }
  fmt::print("paused_leader_max_latency_ms {}\n", fmt::join(latencies_ms, " "));
  writer.stop_and_verify();
}

}  // namespace
}  // namespace seqlink::benchmark

int main(int argc, char** argv) {
  std::filesystem::path directory;
  std::size_t subscriber_count = 2400;
  int pause_count = 5;
  CLI::App app("Measures write latency during changes of the member list and pauses of the leader.");
  app.add_option("DIRECTORY", directory, "An empty directory for the monitors' files")->required();
  app.add_option("--subscribers", subscriber_count, "Clients that follow the map")->capture_default_str();
  app.add_option("--pauses", pause_count, "Pauses of the leader")->capture_default_str();
  const CLI::Option* child_flag = app.add_flag("--child")->group("");
  CLI11_PARSE(app, argc, argv);
  seqlink::set_log_level(seqlink::LogLevel::error);
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  try {
    if (child_flag->count() > 0) {
      seqlink::benchmark::run_subscribers(directory, subscriber_count);
    } else {
      seqlink::benchmark::run_benchmark(directory, subscriber_count, pause_count);
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "membership_benchmark: {}\n", error.what());
    return 1;
  }
  return 0;
}
