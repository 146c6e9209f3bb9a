// The threads that send new work to every peer, and that sample confirmations. The destructor stops them.
#pragma once

#include <random>
#include <thread>

#include "traffic.h"

namespace audit {

class LoadGenerator {
 public:
  LoadGenerator(const Json& options, Traffic& traffic, seqlink::Messenger& messenger);
  ~LoadGenerator();

 private:
  using Random = std::mt19937;
  using Step = void (LoadGenerator::*)(Random&);

  void start_thread(Step step, seqlink::Duration interval);
  [[nodiscard]] seqlink::Result<seqlink::Session> open_random_session(Random& random);

  void send_ordinary_message(Random& random);
  void send_ring_message(Random& random);
  void send_large_message(Random& random);
  void sample_confirmations(Random& random);

  Traffic& traffic_;
  seqlink::Messenger& messenger_;
  const std::vector<std::string> target_names_;
  const std::string next_hop_name_;
  const std::vector<seqlink::Channel> ordinary_channels_;
  const std::uint32_t ordinary_max_bytes_;
  const std::uint32_t ring_max_bytes_;
  const std::uint32_t seed_;
  std::vector<std::jthread> threads_;
};

}  // namespace audit
