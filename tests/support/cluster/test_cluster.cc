#include "support/cluster/test_cluster.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <thread>

#include "cli/deploy/local_processes.h"
#include "common/file.h"

namespace seqlink::test {
namespace {

namespace fs = std::filesystem;

bool is_serving(const MonitorStatus& status) {
  return status.state == "leader" || (status.state == "follower" && !status.leader_name.empty());
}

}  // namespace

ClusterTest::ClusterTest() {
  std::string path = fs::temp_directory_path() / "seqlink-test-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) unwrap_result<void>(make_system_error("mkdtemp " + path));
  temporary_directory_ = path;
  layout_.directory = temporary_directory_ / "cluster";
}

ClusterTest::~ClusterTest() {
  if (HasFailure() && client_) {
    for (const MonitorStatus& status :
         client_->get_monitor_statuses().value_or(std::vector<MonitorStatus>())) {
      fmt::print("{}: {} at index {}. {}\n", status.name, status.state, status.applied_index,
                 status.wait_reason);
    }
  }
  client_.reset();
  processes_.clear();
  const std::vector<std::string> names = layout_.list_names("");
  EXPECT_TRUE(deploy::stop_background_processes(layout_, names));
  for (const std::string& name : names) {
    constexpr std::size_t kTailBytes = 4000;
    const std::string log = read_log(name);
    EXPECT_EQ(log.find("Sanitizer"), std::string::npos) << name << ":\n" << log;
    if (!HasFailure() || log.empty()) continue;
    fmt::print("---- {}\n{}\n", name, log.substr(log.size() - std::min(log.size(), kTailBytes)));
  }
  std::error_code ignored_error;
  fs::remove_all(temporary_directory_, ignored_error);
}

void ClusterTest::create_cluster(const TestClusterOptions& options) {
  auto spec = unwrap_result(
      deploy::make_local_cluster_spec(options.monitor_count, options.daemon_count, options.daemons_per_host));
  for (deploy::ProcessSpec& monitor : spec.monitors) monitor.extra_toml = options.monitor_toml;
  for (deploy::ProcessSpec& daemon : spec.daemons) daemon.extra_toml = options.daemon_toml;
  layout_ = unwrap_result(deploy::create_cluster_layout(layout_.directory, spec));
}

void ClusterTest::start_cluster(const TestClusterOptions& options) {
  create_cluster(options);
  for (const std::string& name : layout_.list_names("monitor")) start_process(name);
  wait_for_voters();
}

void ClusterTest::start_load_daemons() {
  const std::vector<std::string> names = layout_.list_names("daemon");
  for (const std::string& name : names) start_process(name);
  wait_until("every daemon is available", [&] {
    const DaemonList list = unwrap_result(get_client().list_daemons());
    return std::ranges::count_if(list.daemons, is_available) == std::ssize(names);
  });
}

void ClusterTest::start_process(const std::string& name) {
  kill_process(name);
  auto arguments = deploy::make_process_arguments(layout_, name);
  arguments.insert(arguments.begin(), {"env", "SEQLINK_LOG=info"});
  processes_[name] =
      unwrap_result(deploy::ChildProcess::start_program(arguments, layout_.get_log_path(name)));
}

void ClusterTest::kill_process(const std::string& name) { processes_[name].kill_process(); }

void ClusterTest::stop_process(const std::string& name) {
  processes_.at(name).send_signal(SIGTERM);
  EXPECT_EQ(processes_.at(name).wait_for_exit(kTimeout), 0) << name;
}

void ClusterTest::pause_process(const std::string& name) { processes_.at(name).pause_process(); }

void ClusterTest::resume_process(const std::string& name) { processes_.at(name).send_signal(SIGCONT); }

void ClusterTest::wipe_disk(const std::string& name) {
  kill_process(name);
  fs::remove_all(layout_.get_data_directory(name));
}

void ClusterTest::save_disk_image(const std::string& name) {
  const fs::path image = temporary_directory_ / (name + ".image");
  fs::remove_all(image);
  processes_[name].pause_process();
  fs::copy(layout_.get_data_directory(name), image,
           fs::copy_options::recursive | fs::copy_options::copy_symlinks);
  resume_process(name);
}

void ClusterTest::roll_back_disk(const std::string& name) {
  wipe_disk(name);
  fs::copy(temporary_directory_ / (name + ".image"), layout_.get_data_directory(name),
           fs::copy_options::recursive | fs::copy_options::copy_symlinks);
}

void ClusterTest::remove_write_marker(const std::string& name) {
  const std::string data_path = fs::canonical(layout_.get_data_directory(name)).string() + '\0';
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator("/dev/shm"), {})) {
    if (!path.filename().string().starts_with("seqlink-write-marker-")) continue;
    if (read_file(path).value_or("").find(data_path) == std::string::npos) continue;
    fs::remove(path);
    fs::remove(layout_.get_data_directory(name).parent_path() / path.filename());
  }
}

void ClusterTest::wait_until(std::string_view description, const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + kTimeout;
  while (!condition()) {
    if (Clock::now() >= deadline)
      throw std::runtime_error(fmt::format("timed out waiting until {}", description));
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

std::vector<MonitorStatus> ClusterTest::get_running_monitor_statuses() {
  auto statuses = unwrap_result(get_client().get_monitor_statuses(std::chrono::milliseconds(300)));
  std::erase_if(statuses, [&](const MonitorStatus& status) { return !processes_[status.name].is_running(); });
  return statuses;
}

std::string ClusterTest::wait_for_leader() {
  std::string leader_name;
  wait_until("a monitor leads", [&] {
    for (const MonitorStatus& status : get_running_monitor_statuses()) {
      if (status.state == "leader") leader_name = status.name;
    }
    return !leader_name.empty();
  });
  return leader_name;
}

std::vector<std::string> ClusterTest::list_followers() {
  std::vector<std::string> names = layout_.list_names("monitor");
  std::erase(names, wait_for_leader());
  return names;
}

void ClusterTest::wait_for_voters() {
  wait_until("every running monitor votes", [&] {
    const auto statuses = get_running_monitor_statuses();
    return !statuses.empty() && std::ranges::all_of(statuses, is_serving);
  });
}

void ClusterTest::wait_for_convergence() {
  wait_until("every running monitor has the same store", [&] {
    const auto statuses = get_running_monitor_statuses();
    return !statuses.empty() && std::ranges::all_of(statuses, [&](const MonitorStatus& status) {
      return is_serving(status) && status.applied_index == statuses[0].applied_index &&
             status.digest == statuses[0].digest;
    });
  });
}

MonitorStatus ClusterTest::get_monitor_status(const std::string& name) {
  for (MonitorStatus& status : unwrap_result(get_client().get_monitor_statuses())) {
    if (status.name == name) return std::move(status);
  }
  throw std::invalid_argument(name + " is not a monitor");
}

MonitorClient& ClusterTest::get_client() {
  if (!client_) client_ = create_client(std::string(deploy::kAdminName));
  return *client_;
}

std::unique_ptr<MonitorClient> ClusterTest::create_client(const std::string& name,
                                                          MonitorClientOptions options) {
  if (!fs::exists(layout_.get_config_path(name))) {
    unwrap_result(deploy::add_process(layout_, {.name = name, .address = {"127.0.0.1", 0}}));
  }
  return unwrap_result(
      MonitorClient::create(unwrap_result(load_process_config(layout_.get_config_path(name))), options));
}

std::vector<std::string> ClusterTest::make_command_line(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), deploy::get_sibling_program_path("seqlink"));
  arguments.insert(arguments.end(), {"--directory", layout_.directory});
  return arguments;
}

deploy::ProgramResult ClusterTest::run_seqlink(std::vector<std::string> arguments,
                                               std::string_view standard_input) {
  return unwrap_result(deploy::run_program(make_command_line(std::move(arguments)), standard_input));
}

std::string ClusterTest::read_log(const std::string& name) const {
  return read_file(layout_.get_log_path(name)).value_or("");
}

}  // namespace seqlink::test
