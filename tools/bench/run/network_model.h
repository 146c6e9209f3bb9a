// Decides when each packet between two simulated hosts arrives. It has no socket or clock, and one thread
// owns it.
//
// A packet is first lost or not, then waits in its host's queue for packets_per_second, and then takes delay
// plus a uniform share of jitter. Packets between two hosts keep their order. During a host's delay spike,
// the packets from and to it wait.
#pragma once

#include <deque>
#include <unordered_map>

#include "bench/workload/random.h"
#include "bench/workload/workload.h"

namespace seqlink::bench {

enum class DropCause { loss, rate_limit };

class NetworkModel {
 public:
  // Models with equal `seed` agree on the spikes. `stream_index` separates their other draws.
  NetworkModel(const NetworkSpec& spec, std::uint64_t seed, std::uint32_t stream_index);

  // The spikes' periods count from this time, so that a seed gives the same spikes in every run.
  void set_start_time(TimePoint time) { start_time_ = time; }
  // Returns the packet's arrival time. Precondition: `now` never decreases.
  [[nodiscard]] Expected<TimePoint, DropCause> schedule_packet(TimePoint now, std::uint32_t source_host,
                                                               std::uint32_t destination_host);

 private:
  struct Sender {
    std::deque<TimePoint> departure_times;                            // Of the packets in its queue.
    std::unordered_map<std::uint32_t, TimePoint> last_arrival_times;  // By destination host.
  };

  [[nodiscard]] double get_packets_per_second(std::uint32_t host) const;
  // Returns `time`, or the end of the host's spike that contains it.
  [[nodiscard]] TimePoint skip_spike(std::uint32_t host, TimePoint time) const;

  NetworkSpec spec_;
  std::uint64_t seed_;
  Random random_;
  TimePoint start_time_;
  std::unordered_map<std::uint32_t, Sender> senders_;  // By host.
};

}  // namespace seqlink::bench
