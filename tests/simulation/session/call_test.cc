// Scripted runs with calls.
#include <gtest/gtest.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

Options make_call_options() {
  return {.limit_bytes = 1 << 20,
          .max_message_bytes = 16 << 10,
          .send_interval = 1000h,
          .payload_bytes = 64,
          .has_calls = true};
}

// Keeps `depth` calls of daemon.0 to daemon.1 open for `duration`.
void run_client(Simulation& simulation, std::size_t depth, std::size_t payload_bytes, Duration duration) {
  Process& client = simulation.get_process(0);
  CallWorkload& calls = client.application.get_calls();
  for (Duration time{}; time < duration; time += 5ms) {
    for (std::size_t count = calls.get_open_call_count(); count < depth; ++count)
      calls.send_request(client.get_link("daemon.1"), payload_bytes);
    simulation.run_for(5ms);
  }
}

TEST(SessionCallTest, UnconfirmedRequestDoesNotSlowTheOtherCalls) {
  const auto count_replies = [](bool holds_request) {
    Simulation simulation(1, make_call_options());
    if (holds_request) simulation.get_process(1).application.get_calls().hold_requests(1);
    for (int round = 0; round < 3; ++round) {
      run_client(simulation, holds_request ? 5 : 4, 4 << 10, 10s);
      simulation.cut_all_connections();
    }
    return simulation.finish_run().replied_calls;
  };
  const std::uint64_t expected_count = count_replies(false);
  EXPECT_GT(expected_count, 5000U);
  EXPECT_GT(count_replies(true), expected_count * 9 / 10);
}

// The held requests add up to twice a window, as when one of a client's replicas is stuck.
TEST(SessionCallTest, OvertakenRequestsDoNotFillTheWindow) {
  Options options = make_call_options();
  options.limit_bytes = 8 << 20;
  options.worker_percent = 100;
  Simulation simulation(1, options);
  Process& client = simulation.get_process(0);
  Process& server = simulation.get_process(1);
  for (std::size_t round = 1; round <= 80; ++round) {
    server.application.get_calls().hold_requests(1);
    for (int count = 0; count < 2; ++count)
      client.application.get_calls().send_request(client.get_link(server.name), 16 << 10);
    simulation.run_for(50ms);
    ASSERT_EQ(simulation.get_statistics().replied_calls, round);
  }
  simulation.finish_run();
}

TEST(SessionCallTest, OneSessionDoesNotFillAWorkersQueue) {
  Options options = make_call_options();
  options.limit_bytes = 64 << 20;
  options.worker_percent = 100;
  Simulation simulation(1, options);
  run_client(simulation, 2000, 0, 5s);
  EXPECT_EQ(simulation.get_process(1).application.get_calls().get_peak_worker_queue_length(),
            MessengerConfig().max_requests_in_progress);
  EXPECT_GT(simulation.finish_run().replied_calls, 4000U);
}

TEST(SessionCallTest, RequestsThatStayUnconfirmedDoNotUseUpTheLimit) {
  Options options = make_call_options();
  options.limit_bytes = 64 << 20;
  Simulation simulation(1, options);
  CallWorkload& server = simulation.get_process(1).application.get_calls();
  constexpr std::size_t kHeldCount = 200;
  server.hold_requests(kHeldCount);
  run_client(simulation, kHeldCount + 1, 0, 2s);
  EXPECT_GT(simulation.get_statistics().replied_calls, 10U);
  simulation.finish_run();
}

}  // namespace
}  // namespace seqlink::session::simulation
