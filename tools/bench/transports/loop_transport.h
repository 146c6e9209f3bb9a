// What the comparison transports share: the dispatch thread, its task queue and the send queue limit.
// Of two peers, the one with the lower daemon index dials, so each pair has one TCP connection.
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "bench/daemon/transport.h"
#include "common/file.h"

namespace seqlink::bench {

class LoopTransport : public Transport {
 public:
  LoopTransport(TransportConfig config, TransportHandler& handler)
      : config_(std::move(config)), handler_(handler) {}

  void schedule_task(TimePoint time, std::function<void()> task) final;
  void stop() final;

 protected:
  // Handles I/O, and waits for some until `deadline` at the latest.
  virtual void poll_io(TimePoint deadline) = 0;
  // Makes the current or the next poll_io return soon. Safe from any thread.
  virtual void wake_loop() = 0;

  void start_loop();
  [[nodiscard]] bool is_dispatch_thread() const;
  // Lowers `deadline` to the time of the first task, which a handler may have just scheduled.
  [[nodiscard]] TimePoint limit_deadline(TimePoint deadline);

  [[nodiscard]] const TransportConfig& get_config() const { return config_; }
  [[nodiscard]] TransportHandler& get_handler() const { return handler_; }
  [[nodiscard]] bool is_dialer(std::uint32_t peer_index) const {
    return config_.daemon_index < config_.peers[peer_index].daemon_index;
  }
  [[nodiscard]] std::optional<std::uint32_t> find_peer_index(std::uint32_t daemon_index) const;
  // A peer's queue accepts a message while it holds less than this.
  [[nodiscard]] std::size_t get_peer_queue_limit_bytes() const {
    return config_.send_queue_limit_bytes / config_.peers.size();
  }

 private:
  // Returns the time of the next task.
  TimePoint run_due_tasks();

  const TransportConfig config_;
  TransportHandler& handler_;
  std::mutex mutex_;
  std::multimap<TimePoint, std::function<void()>> tasks_;  // Guarded by mutex_.
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

// A LoopTransport that waits in epoll, with nanosecond timeouts.
class EpollTransport : public LoopTransport {
 public:
  EpollTransport(TransportConfig config, TransportHandler& handler);

 protected:
  void wake_loop() final;
  // `operation` is EPOLL_CTL_ADD or EPOLL_CTL_MOD.
  void watch_descriptor(int operation, int descriptor, std::uint32_t events, std::uint64_t tag);
  // The result includes events with kWakeTag, and is valid until the next call.
  std::span<const epoll_event> wait_for_events(TimePoint deadline);

  static constexpr std::uint64_t kWakeTag = ~std::uint64_t{0};

 private:
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  std::array<epoll_event, 256> events_{};
};

}  // namespace seqlink::bench
