// Applies a NetworkModel, and the delays of `slow` faults, to the packets of a single-machine run.
//
// An nftables rule on the loopback interface forwards a packet to the TAP device of its source host. That
// device's thread holds it until its arrival time, and writes it back, which delivers it. Without a [network]
// table, only the packets of slowed processes take that path. The main thread owns the relay.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <span>
#include <thread>
#include <unordered_map>

#include "bench/run/network_model.h"
#include "bench/run/placement.h"
#include "check/report.h"
#include "common/file.h"

namespace seqlink::bench {

class PacketRelay {
 public:
  // Precondition: enter_network_namespace succeeded, and no other relay exists.
  [[nodiscard]] static Result<std::unique_ptr<PacketRelay>> create(const Workload& workload,
                                                                   const Placement& placement,
                                                                   std::uint32_t thread_count);
  ~PacketRelay();

  void set_start_time(TimePoint time) { start_time_ = time; }
  // Adds `delay` to every packet from or to `ips`. The negated value undoes that.
  [[nodiscard]] Result<void> add_delay(std::span<const std::string> ips, Duration delay);
  // Returns the report's `network` object, with the totals so far.
  [[nodiscard]] check::Report get_statistics();

 private:
  struct Endpoint {
    std::string ip;
    std::uint32_t host = 0;
    std::atomic<Duration> added_delay{};
  };

  struct Worker {
    std::string device_name;
    FileDescriptor device;
    std::array<char, 6> mac_address{};
    std::atomic<std::uint64_t> packet_count = 0;
    std::atomic<std::uint64_t> lost_count = 0;
    std::atomic<std::uint64_t> rate_limited_count = 0;
    std::atomic<std::uint64_t> failed_write_count = 0;
    std::atomic<std::uint64_t> late_count = 0;
    std::jthread thread;
  };

  PacketRelay() = default;
  void add_endpoint(const std::string& ip, std::uint32_t host);
  [[nodiscard]] Result<void> add_worker(NetworkModel model);
  [[nodiscard]] Result<void> add_forwarding_rules(bool should_forward_all) const;
  void run_worker(Worker& worker, NetworkModel& model, const std::stop_token& stop_token) const;
  // Returns nothing if the frame is dropped.
  [[nodiscard]] std::optional<TimePoint> schedule_frame(Worker& worker, NetworkModel& model,
                                                        std::string_view frame) const;

  std::unordered_map<std::uint32_t, Endpoint>
      endpoints_;  // By IPv4 address. Complete before a thread starts.
  std::atomic<TimePoint> start_time_;
  std::deque<Worker> workers_;
};

}  // namespace seqlink::bench
