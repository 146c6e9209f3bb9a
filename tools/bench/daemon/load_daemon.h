// One daemon of a benchmark run. The dispatch thread runs its handlers. The main thread sleeps until SIGUSR1
// or the next sample, so faults, samples and the end of the run proceed while a handler blocks.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "bench/daemon/load_generator.h"
#include "bench/daemon/operation_tracker.h"
#include "bench/daemon/session_transport.h"

namespace seqlink::bench {

using DaemonTransportFactory =
    std::function<std::unique_ptr<Transport>(const DaemonContext&, SessionHandler&)>;

class LoadDaemon final : public SessionHandler {
 public:
  LoadDaemon(const DaemonContext& context, const DaemonTransportFactory& create_transport);

  // Returns at the end of the run, or after SIGTERM. Precondition: SIGUSR1 and SIGTERM are blocked in every
  // thread.
  [[nodiscard]] Result<void> run();

 private:
  struct PeerState {
    // When the current connection was established; TimePoint::min() unless it has replayed its backlog.
    std::atomic<TimePoint> connected_since = TimePoint::min();
    bool has_connected = false;            // Dispatch thread.
    bool is_up = false;                    // Dispatch thread.
    std::optional<bool> is_unresponsive;   // Dispatch thread. Empty until the map shows the peer.
    std::uint32_t reset_fault_number = 0;  // Main thread.
  };

  void handle_connected(std::uint32_t peer_index) override;
  void handle_message(std::uint32_t peer_index, const Message& message) override;
  void handle_delivery(std::uint32_t peer_index, Delivery& delivery) override;
  void handle_writable(std::uint32_t peer_index) override;
  void handle_reset(std::uint32_t peer_index, const ResetNotice& notice) override;
  void handle_session_available(std::uint32_t peer_index) override;
  void handle_unanswerable_message(std::uint32_t peer_index, const Message& message) override;
  void handle_connection_change(std::uint32_t peer_index, const ConnectionChange& change) override;
  void handle_peer_map_state(std::uint32_t peer_index, PeerMapState state) override;
  void handle_own_map_state(bool is_up) override;

  [[nodiscard]] std::unique_lock<std::mutex> enter_handler();  // See HandlerModel.
  void run_handler(std::uint32_t peer_index, const Message& message, Delivery* delivery);
  [[nodiscard]] Result<void> start_transport();
  void start_load();
  void apply_faults();
  [[nodiscard]] std::uint32_t get_reset_fault_number(std::uint32_t peer_index) const;
  // These three return when to call them again.
  TimePoint update_recovery(TimePoint now);
  TimePoint update_samples(TimePoint now);
  TimePoint update_drain(TimePoint now);
  void record_sample(TimePoint now);
  void run_lock_holder(const std::stop_token& stop_token);
  void finish_run();

  const DaemonContext& context_;
  DaemonSlot& slot_;
  std::vector<PeerState> peers_;
  std::atomic<TimePoint> up_since_;  // TimePoint::min() while the map does not show this daemon up.
  std::mutex application_mutex_;
  std::unique_ptr<Transport> transport_;
  SessionTransport* sessions_;  // Null for a comparison transport.
  OperationTracker tracker_;
  LoadGenerator generator_;

  // Main thread.
  bool is_load_started_ = false;
  std::uint32_t abort_fault_number_;
  std::uint32_t rebind_fault_number_;
  TimePoint next_sample_time_;
  std::jthread lock_holder_;
};

// Loads the context and runs the daemon. Prints an error to standard error, and returns the exit status.
[[nodiscard]] int run_workload_daemon(const DaemonArguments& arguments,
                                      const DaemonTransportFactory& create_transport);

}  // namespace seqlink::bench
