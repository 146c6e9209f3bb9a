// The first daemon as a primary with many clients, and the oracles of isolation and of the queueing delay.
// The first two clients are healthy. The others cause the trouble of Options::primary_trouble.
#pragma once

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {

class PrimaryScenario {
 public:
  explicit PrimaryScenario(Simulation& simulation);

  // Returns the longest time in which a healthy client got no reply.
  Duration run_scenario();

 private:
  static constexpr std::size_t kHealthyClientCount = 2;

  struct Progress {
    std::size_t reply_count = 0;
    TimePoint time;
    std::size_t write_count = 0;  // That the primary has forwarded.
  };

  [[nodiscard]] Process& get_client(std::size_t index) {
    return simulation_.get_process(options_.daemon_count + index);
  }
  [[nodiscard]] Link& choose_replica(const SessionRecord& client_session);
  void send_requests(std::size_t client_index);
  void cause_trouble();
  void kill_client();
  [[nodiscard]] Duration get_longest_wait();
  [[nodiscard]] Duration get_max_wait() const;
  void check_queueing_delay() const;

  Simulation& simulation_;
  Process& primary_ = simulation_.get_process(0);
  Scheduler& scheduler_ = primary_.world.scheduler;
  const Options& options_ = primary_.world.options;
  std::array<Progress, kHealthyClientCount> progress_;
  std::size_t stopped_replica_count_ = 0;
  TimePoint next_trouble_at_;
};

}  // namespace seqlink::session::simulation
