// The threads that send new work to every peer, and that sample confirmations. The destructor stops them.
#pragma once

#include <functional>
#include <random>
#include <thread>

#include "traffic.h"

namespace audit {

// Rates are messages a second, over all peers.
struct LoadOptions {
  std::uint32_t seed = 0;
  std::vector<std::string> target_names;
  int send_threads = 1;
  double ordinary_rate = 0;
  std::vector<seqlink::Channel> ordinary_channels;
  std::vector<std::uint32_t> ordinary_max_bytes;  // By channel.
  std::string next_hop_name;
  double ring_rate = 0;  // Of new messages, which the peers' handlers forward.
  std::vector<seqlink::Channel> ring_channels;
  std::uint32_t ring_max_bytes = 0;
  std::uint32_t ring_max_size_percent = 0;
  std::uint32_t ring_max_hops = 0;
  double large_rate = 0;  // Of messages of up to the maximum size, on channel 3.
  int large_timeout_ms = 0;
  double max_size_rate_per_peer = 0;  // Also on channel 3, from one thread for each peer.
  double call_rate = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadOptions, seed, target_names, send_threads, ordinary_rate,
                                   ordinary_channels, ordinary_max_bytes, next_hop_name, ring_rate,
                                   ring_channels, ring_max_bytes, ring_max_size_percent, ring_max_hops,
                                   large_rate, large_timeout_ms, max_size_rate_per_peer, call_rate)

class LoadGenerator {
 public:
  LoadGenerator(LoadOptions options, Traffic& traffic, seqlink::Messenger& messenger);
  ~LoadGenerator();

 private:
  using Random = std::mt19937;
  using Step = std::function<void(LoadGenerator&, Random&)>;

  void start_thread(Step step, double rate);
  [[nodiscard]] seqlink::Result<seqlink::Session> open_random_session(Random& random);

  void send_ordinary_message(Random& random);
  void send_ring_message(Random& random);
  void send_large_message(Random& random);
  void send_max_size_message(const std::string& peer_name, Random& random);
  void start_call(Random& random);
  void sample_confirmations(Random& random);

  Traffic& traffic_;
  seqlink::Messenger& messenger_;
  const LoadOptions options_;
  std::vector<std::jthread> threads_;
};

}  // namespace audit
