// Runs LightPeers in child processes of one thread each, so that the descriptor limit applies to each
// separately. Create it before any thread.
#pragma once

#include <sys/types.h>

#include <span>

#include "light_peer.h"

namespace seqlink::benchmark {

struct LoadConfig {
  std::size_t daemon_count = 10'000;
  std::size_t client_count = 15'000;
  std::size_t process_count = 3;
  Duration start_duration = std::chrono::seconds(1);  // The starts of each kind of peer are spread over it.
};

class LoadProcesses {
 public:
  // Returns once every peer has its certificate.
  LoadProcesses(const LoadConfig& config, const CertificateAuthority& authority,
                const std::map<std::string, Address>& monitors);
  LoadProcesses(const LoadProcesses&) = delete;
  LoadProcesses& operator=(const LoadProcesses&) = delete;
  ~LoadProcesses();

  void start_daemons() { control_->started_count = config_.daemon_count; }
  void start_clients() { control_->started_count = counters_.size(); }

  [[nodiscard]] std::span<const PeerCounters> get_peers() const { return counters_; }
  [[nodiscard]] std::span<const PeerCounters> get_daemons() const {
    return counters_.first(config_.daemon_count);
  }
  [[nodiscard]] std::span<const PeerCounters> get_clients() const {
    return counters_.subspan(config_.daemon_count);
  }
  [[nodiscard]] const std::vector<pid_t>& get_pids() const { return pids_; }

 private:
  struct Control {
    std::atomic<std::size_t> prepared_process_count = 0;
    std::atomic<std::size_t> started_count = 0;  // The peers with lower indexes run.
  };

  [[noreturn]] void run_peers(std::size_t process_index, const CertificateAuthority& authority,
                              const std::map<std::string, Address>& monitors) noexcept;

  const LoadConfig config_;
  // In shared memory.
  Control* control_;
  std::span<PeerCounters> counters_;  // The daemons, and then the clients.

  std::vector<pid_t> pids_;
};

}  // namespace seqlink::benchmark
