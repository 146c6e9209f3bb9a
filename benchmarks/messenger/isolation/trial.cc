#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/assert.h"
#include "processes.h"
#include "support/cluster/unwrap_result.h"

namespace seqlink::isolation {
namespace {

using namespace std::chrono_literals;
using test::unwrap_result;

constexpr std::uint64_t kPayloadMultiplier = 0x9e3779b97f4a7c15;
constexpr std::size_t kClientsPerProcess = 50;
constexpr Duration kTransientClientInterval = 100ms;
constexpr Duration kPhaseTimeout = 120s;

class Trial {
 public:
  Trial(const TrialSpec& spec, SharedState& state, std::filesystem::path log_path)
      : spec_(spec), state_(state), log_path_(std::move(log_path)) {}
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;

  // The processes stop first, so that none reports the end of another as a reset.
  ~Trial() {
    for (const int signal_number : {SIGSTOP, SIGKILL}) {
      for (const auto& [pid, name] : process_names_) ::kill(pid, signal_number);
    }
    for (const auto& [pid, name] : process_names_) ::waitpid(pid, nullptr, 0);
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
  }

  void run_phases() {
    if (!start_servers() || !start_clients()) return;
    run_load();
    state_.phase = Phase::stopping;
    if (!wait_until("the clients' exit", [&] { return process_names_.size() <= spec_.replica_count + 1; }))
      return;
    state_.phase = Phase::draining;
    for (const pid_t pid : replica_pids_) ::kill(pid, SIGCONT);
    if (wait_until("the server's drain", [&] { return state_.phase == Phase::drained; })) check_replicas();
  }

 private:
  [[nodiscard]] MessengerConfig make_config(const std::string& name) const {
    return {.name = name,
            .credentials = unwrap_result(issue_credentials(authority_, name)),
            .data_directory = directory_ / name,
            .listen_address = {"127.0.0.1", 0}};
  }

  pid_t start_process(const std::string& name, const auto& run_program) {
    std::fflush(stdout);
    const pid_t pid = ::fork();
    SEQLINK_ASSERT(pid >= 0, "fork of {}", name);
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      const int log_descriptor = ::open(log_path_.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
      SEQLINK_ASSERT(log_descriptor >= 0, "cannot open the log {}", log_path_.string());
      ::dup2(log_descriptor, STDERR_FILENO);
      run_program();
      ::_exit(0);
    }
    process_names_[pid] = name;
    return pid;
  }

  bool start_servers() {
    MessengerConfig server_config = make_config(kServerName);
    for (std::size_t index = 0; index < spec_.replica_count; ++index) {
      const std::string name = get_replica_name(index);
      replica_pids_.push_back(start_process(name, [&] { run_replica(make_config(name), state_, index); }));
      if (!wait_until(name, [&] { return state_.replicas.at(index).port != 0; })) return false;
      server_config.peer_addresses[name] = {"127.0.0.1", state_.replicas[index].port};
    }
    start_process(kServerName, [&] { run_server(server_config, state_, spec_); });
    return wait_until("the server", [&] { return state_.server_port != 0; });
  }

  bool start_clients() {
    client_config_.is_client = true;
    client_config_.data_directory.clear();
    client_config_.peer_addresses[kServerName] = {"127.0.0.1", state_.server_port};
    // The first client has a process of its own.
    for (std::span clients = spec_.clients; !clients.empty();) {
      const auto group = clients.first(
          clients.size() == spec_.clients.size() ? 1 : std::min(clients.size(), kClientsPerProcess));
      start_process("client", [&] { run_clients(client_config_, state_, group); });
      clients = clients.subspan(group.size());
    }
    return wait_until("the clients", [&] { return state_.connected_client_count == spec_.clients.size(); });
  }

  void run_load() {
    std::size_t slot_count = 0;
    for (const ClientSpec& client : spec_.clients) slot_count += client.depth;
    std::size_t paused_count = 0;
    const TimePoint start_time = Clock::now();
    TimePoint next_pause_time = start_time;
    TimePoint next_client_time = start_time;
    for (TimePoint now = start_time;
         now < start_time + spec_.duration && state_.finished_slot_count < slot_count; now = Clock::now()) {
      for (; paused_count < spec_.paused_replica_count && next_pause_time <= now;
           next_pause_time += spec_.pause_interval)
        ::kill(replica_pids_[replica_pids_.size() - ++paused_count], SIGSTOP);
      state_.phase = Phase::running;
      if (spec_.transient_client && next_client_time <= now) {
        start_process(kTransientClientName, [&] { run_transient_client(client_config_, state_, spec_); });
        next_client_time += kTransientClientInterval;
      }
      if (!reap_processes()) return;
      std::this_thread::sleep_for(2ms);
    }
  }

  // Returns false once a process has crashed.
  bool reap_processes() {
    int status = 0;
    for (pid_t pid = 0; (pid = ::waitpid(-1, &status, WNOHANG)) > 0; process_names_.erase(pid)) {
      const bool is_killed = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
      if (status == 0 || (is_killed && process_names_[pid] == kTransientClientName)) continue;
      state_.report_violation(
          fmt::format("process {} ended with wait status {}", process_names_[pid], status));
      has_crash_ = true;
    }
    return !has_crash_;
  }

  bool wait_until(const std::string& description, const auto& condition) {
    for (const TimePoint deadline = Clock::now() + kPhaseTimeout; reap_processes();
         std::this_thread::sleep_for(2ms)) {
      if (condition()) return true;
      if (Clock::now() < deadline) continue;
      state_.report_violation(fmt::format("the wait for {} timed out", description));
      break;
    }
    return false;
  }

  // Each write was either delivered, or reported to the primary as never sent.
  void check_replicas() {
    for (std::size_t replica_index = 0; replica_index < spec_.replica_count; ++replica_index) {
      const ReplicaState& replica = state_.replicas[replica_index];
      for (std::uint64_t index = 1; index <= replica.last_write_index; ++index) {
        const std::uint8_t flags = replica.write_flags[index];
        if (flags == ReplicaState::kReportedNeverSent) {
          ++state_.result.withdrawn_write_count;
        } else if (flags != ReplicaState::kDelivered) {
          state_.report_violation(fmt::format("write {} to {} {}", index, get_replica_name(replica_index),
                                              flags == 0 ? "is missing, and its primary was not told"
                                                         : "was delivered, but reported as never sent"));
        }
      }
    }
  }

  static constexpr const char* kTransientClientName = "transient client";

  const TrialSpec& spec_;
  SharedState& state_;
  const std::filesystem::path log_path_;
  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("seqlink-isolation-{}", ::getpid());
  const CertificateAuthority authority_ = unwrap_result(create_certificate_authority("benchmark"));
  MessengerConfig client_config_ = make_config("client.0");
  std::map<pid_t, std::string> process_names_;  // Of the children that have not been reaped.
  std::vector<pid_t> replica_pids_;
  bool has_crash_ = false;
};

}  // namespace

Payload make_payload(std::uint64_t seed, std::size_t size) {
  PayloadBuffer buffer(size);
  std::byte* const bytes = buffer.get_bytes().data();
  std::uint64_t word = seed * kPayloadMultiplier;
  for (std::size_t offset = 0; offset < size; offset += sizeof(word), word += kPayloadMultiplier)
    std::memcpy(bytes + offset, &word, sizeof(word));
  return std::move(buffer).to_payload();
}

bool is_expected_payload(const Payload& payload, std::uint64_t seed, std::size_t size) {
  if (payload.size() != size) return false;
  std::uint64_t differing_bits = 0;
  std::uint64_t expected_word = seed * kPayloadMultiplier;
  for (std::size_t offset = 0; offset < size;
       offset += sizeof(expected_word), expected_word += kPayloadMultiplier) {
    std::uint64_t word = 0;
    std::memcpy(&word, payload.data() + offset, sizeof(word));
    differing_bits |= word ^ expected_word;
  }
  return differing_bits == 0;
}

void SharedState::report_violation(const std::string& description) {
  constexpr std::uint64_t kMaxPrintedCount = 5;
  if (increment_count(result.violation_count) > kMaxPrintedCount) return;
  fmt::print("violation: {}\n", description);
  std::fflush(stdout);
}

TrialResult run_trial(const TrialSpec& spec, const std::filesystem::path& log_path) {
  void* memory = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  SEQLINK_ASSERT(memory != MAP_FAILED);
  SharedState& state = *static_cast<SharedState*>(memory);
  Trial(spec, state, log_path).run_phases();
  const TrialResult result = state.result;
  ::munmap(memory, sizeof(SharedState));
  return result;
}

}  // namespace seqlink::isolation
