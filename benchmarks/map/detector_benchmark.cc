// Runs the leader's map service and each daemon's PeerObserver on virtual time, for a cluster that is too
// large for tests/simulation/cluster. All daemons share one map, and a session's state follows from its
// peer's fault. Prints the leader's CPU time in each phase. Exits with 1 if the wrong set of daemons is down
// after a phase.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>
#include <random>
#include <set>

#include "cluster/peer_observer.h"
#include "map/map_service.h"
#include "map/name_hash.h"
#include "map/timing.h"
#include "seqlink/log.h"
#include "seqlink/version.h"

namespace seqlink::benchmark {
namespace {

using namespace std::chrono_literals;
using map::proto::DaemonStatus;

constexpr std::size_t kDaemonsPerHost = 10;
constexpr std::size_t kPeerCount = 200;
constexpr std::size_t kTargetStride = 20;  // A fault hits 5% of the daemons or hosts.
constexpr Duration kStep = 50ms;
constexpr std::uint16_t kFirstPort = 7000;

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

struct Daemon {
  Daemon(const map::DaemonMap& daemon_map, std::size_t index)
      : info{.name = fmt::format("daemon.{:06}", index),
             .host = fmt::format("host.{}", index / kDaemonsPerHost),
             .address = {"192.0.2.1", kFirstPort},
             .version = std::string(kVersion)},
        observer(daemon_map, info, 10s) {}

  DaemonInfo info;
  cluster::PeerObserver observer;
  std::vector<std::size_t> peer_indexes;  // Sorted.
  std::uint64_t sequence = 0;
  std::optional<TimePoint> death_time;
  bool has_power = true;
  TimePoint monitor_contact_time;  // It sends no status before this.
};

class DetectorBenchmark final : private map::MapHost {
 public:
  explicit DetectorBenchmark(std::size_t daemon_count) {
    std::set<std::size_t> offsets;
    while (offsets.size() < kPeerCount) {
      const std::size_t offset = 1 + random_() % (daemon_count - 1);
      offsets.insert({offset, daemon_count - offset});
    }
    for (std::size_t index = 0; index < daemon_count; ++index) {
      Daemon& daemon = daemons_.emplace_back(map_, index);
      for (const std::size_t offset : offsets) daemon.peer_indexes.push_back((index + offset) % daemon_count);
      std::ranges::sort(daemon.peer_indexes);
    }
    service_.set_leader("monitor.0", 1, now_);
  }

  bool run_phases() {
    fmt::print(
        "| Phase | Statuses, ms a second | Evaluations, ms a second | Longest call, ms | Last mark-down, s "
        "| False mark-downs |\n| --- | --- | --- | --- | --- | --- |\n");
    run_phase("Boot", map::kWitnessHoldTime);
    run_phase("Idle", 5s);
    mark_daemons_down();
    run_phase("Mark-down of 5%", 5s);
    for (std::size_t index = 1; index < daemons_.size(); index += kTargetStride)
      ++daemons_[index].info.address.port;
    run_phase("Rebind of 5%", 5s);
    for (std::size_t index = 0; index < daemons_.size(); ++index) {
      if (index / kDaemonsPerHost % kTargetStride != 0) continue;
      daemons_[index].death_time = now_;
      daemons_[index].has_power = false;
    }
    run_phase("Power loss of 5% of the hosts", 10s);
    service_.set_leader("monitor.0", 2, now_);
    for (Daemon& daemon : daemons_) daemon.monitor_contact_time = now_ + random_() % 20'000 * 1ms;
    run_phase("Restart of the monitors; daemons return over 20 s", 24s);
    for (std::size_t index = 2; index < daemons_.size(); index += kTargetStride)
      crash_daemon(daemons_[index]);
    run_phase("Crash of 5%", 3s);
    return is_correct_;
  }

 private:
  struct PhaseResult {
    Duration status_time{};
    Duration evaluation_time{};
    Duration longest_call{};
    std::optional<TimePoint> mark_down_time;
    std::size_t false_mark_down_count = 0;
  };

  bool send_map_message(const std::string& /*peer_name*/, const Message& message) override {
    heartbeat_message_ = message;
    return true;
  }
  void propose_map_command(std::string command) override { commands_.push_back(std::move(command)); }

  Daemon& find_daemon(const std::string& name) {
    return daemons_[std::stoul(name.substr(name.find('.') + 1))];
  }

  void mark_daemons_down() {
    map::proto::AdminRequest request;
    request.set_operation(map::proto::AdminRequest::MARK_DOWN);
    for (std::size_t index = 0; index < daemons_.size(); index += kTargetStride)
      request.add_names(daemons_[index].info.name);
    service_.handle_admin_request("admin.0", request, now_,
                                  [this](const auto& reply) { is_correct_ &= reply.has_value(); });
  }

  DaemonStatus& add_status(const Daemon& daemon) {
    DaemonStatus& status = *batch_.mutable_batch()->add_statuses();
    status.set_name(daemon.info.name);
    status.set_incarnation(1);
    status.set_sequence(daemon.sequence);
    return status;
  }

  void crash_daemon(Daemon& daemon) {
    if (daemon.death_time) return;
    daemon.death_time = now_;
    add_status(daemon).set_is_disconnected(true);
  }

  // Every session carries writes of 4 KiB.
  [[nodiscard]] SessionStatus describe_session(const Daemon& peer) const {
    const Duration silence = now_ - peer.death_time.value_or(now_);
    const bool is_refused = peer.death_time && peer.has_power;
    const auto message_count = static_cast<std::uint64_t>((now_ - silence).time_since_epoch() / 1ms);
    return {.peer_name = peer.info.name,
            .peer_incarnation = {1},
            .connection = {.state = is_refused || silence > 6s ? ConnectionState::disconnected
                                                               : ConnectionState::connected,
                           .connection_count = 1U + peer.info.address.port - kFirstPort,
                           .is_dial_refused = is_refused},
            .messages_accepted = message_count,
            .payload_bytes_accepted = message_count * 4096,
            .silence = silence,
            .unanswered_probe_age = std::max(Duration(), silence - 2s),
            .transmit_stall = silence,
            .confirmation_stall = silence};
  }

  void measure_paths(Daemon& daemon) {
    sessions_.clear();
    for (const std::size_t index : daemon.peer_indexes)
      sessions_.push_back(describe_session(daemons_[index]));
    std::ignore = daemon.observer.measure_paths(sessions_, {}, now_);
    cluster::AddressChecker& checker = daemon.observer.get_address_checker();
    for (const cluster::AddressProbe& probe : checker.take_probes()) {
      const Daemon& peer = find_daemon(probe.peer_name);
      const bool is_reached = !peer.death_time && peer.info.address == probe.address;
      checker.handle_probe_result(probe,
                                  is_reached ? cluster::ProbeResult::reached : cluster::ProbeResult::failed);
    }
  }

  void send_status(Daemon& daemon) {
    ++daemon.sequence;
    DaemonStatus& status = add_status(daemon);
    status.set_map_epoch(map_.get_epoch().value);
    const map::MapEntry* entry = map_.find_entry(daemon.info.name);
    if (entry == nullptr) {
      status.set_request(DaemonStatus::BOOT);
      status.set_host(daemon.info.host);
      *status.mutable_metadata() = map::encode_metadata(daemon.info);
    } else if (entry->state == DaemonState::down) {
      status.set_request(DaemonStatus::MARK_UP);
    }
    if (entry == nullptr || entry->address != daemon.info.address) {
      status.set_ip(daemon.info.address.ip);
      status.set_port(daemon.info.address.port);
    }
    daemon.observer.add_reports(status, now_);
    status.clear_peer_filter();
    daemon.observer.set_queried_daemons(heartbeat_);
  }

  template <typename Call>
  void measure_call(Duration& total, const Call& call) {
    const Duration start = get_thread_cpu_time();
    call();
    const Duration duration = get_thread_cpu_time() - start;
    total += duration;
    result_.longest_call = std::max(result_.longest_call, duration);
  }

  void commit_commands() {
    for (const std::string& command : std::exchange(commands_, {})) {
      std::ignore = service_.apply_command(command, now_);
      const auto changes = map_.apply_update(map::decode_map_message(command).value().update());
      for (const map::DaemonRow* row : changes.value().rows) {
        const map::MapEntry* entry = map_.find_entry(row->name);
        if (entry->state != DaemonState::down || entry->cause == StateCause::administrator) continue;
        result_.mark_down_time = now_;
        result_.false_mark_down_count += find_daemon(entry->name).death_time ? 0 : 1;
      }
    }
  }

  void run_step() {
    now_ += kStep;
    commit_commands();
    constexpr std::size_t kStepsPerStatus = map::kStatusInterval / kStep;
    const auto step = static_cast<std::size_t>(now_.time_since_epoch() / kStep);
    for (std::size_t index = 0; index < daemons_.size(); ++index) {
      Daemon& daemon = daemons_[index];
      if ((map::hash_name(daemon.info.name) + step) % kStepsPerStatus != 0 || daemon.death_time) continue;
      measure_paths(daemon);
      if (now_ >= daemon.monitor_contact_time) send_status(daemon);
    }
    batch_.mutable_batch()->set_echoed_time_ms(heartbeat_.time_ms());
    const Message message = map::encode_map_message(std::exchange(batch_, {}));
    measure_call(result_.status_time, [&] { service_.handle_message("monitor.1", message, now_); });
    measure_call(result_.evaluation_time, [&] { service_.handle_tick(now_); });
    heartbeat_ = map::decode_map_message(heartbeat_message_.payload.get_text()).value().heartbeat();
  }

  void run_phase(std::string_view name, Duration duration) {
    result_ = {};
    const TimePoint start_time = now_;
    while (now_ < start_time + duration) run_step();
    const double seconds = to_milliseconds(duration) / 1000;
    fmt::print("| {} | {:.0f} | {:.0f} | {:.0f} | {} | {} |\n", name,
               to_milliseconds(result_.status_time) / seconds,
               to_milliseconds(result_.evaluation_time) / seconds, to_milliseconds(result_.longest_call),
               result_.mark_down_time
                   ? fmt::format("{:.2f}", to_milliseconds(*result_.mark_down_time - start_time) / 1000)
                   : "",
               result_.false_mark_down_count);
    is_correct_ &= result_.false_mark_down_count == 0;
    for (const auto& [daemon_name, entry] : map_.get_entries()) {
      const bool is_dead = find_daemon(daemon_name).death_time.has_value();
      if (is_dead == (entry.state != DaemonState::up) && !entry.is_stalled) continue;
      fmt::print(stderr, "{} is {}, and is_dead is {}\n", daemon_name, get_display_state(entry), is_dead);
      is_correct_ = false;
      break;
    }
  }

  std::mt19937_64 random_{std::random_device()()};
  TimePoint now_{24h};
  map::DaemonMap map_;
  std::deque<Daemon> daemons_;
  map::MapService service_{"monitor.0", *this};
  std::vector<SessionStatus> sessions_;
  map::proto::MapMessage batch_;
  Message heartbeat_message_;
  map::proto::Heartbeat heartbeat_;
  std::vector<std::string> commands_;
  PhaseResult result_;
  bool is_correct_ = true;
};

}  // namespace
}  // namespace seqlink::benchmark

int main(int argc, char** argv) try {
  CLI::App app("Measures the failure detector of a large cluster on virtual time");
  std::size_t daemon_count = 10'000;
  app.add_option("--daemons", daemon_count)->check(CLI::Range(400, 100'000));
  CLI11_PARSE(app, argc, argv);
  seqlink::set_log_level(seqlink::LogLevel::error);
  return seqlink::benchmark::DetectorBenchmark(daemon_count).run_phases() ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 2;
}
