// The backlog for a receiver that has stopped is no overload.
#include <gtest/gtest.h>

#include "simulation/session/load_cluster.h"

namespace seqlink::session::simulation {
namespace {

// Bug 869. The last confirmations before the stop have no record to travel with, and arrive during it.
TEST(StoppedReceiverTest, LateReportOfEarlierProgressRefusesNoMessage) {
  for (const LoadPattern pattern : {LoadPattern::handler_message, LoadPattern::worker_message}) {
    for (const double rate : {20, 100, 500}) {
      std::size_t refused_count = 0;
      for (Duration start_time = 2s; start_time < 4s; start_time += 125ms) {
        LoadCluster cluster(1, {.record_cost = 5us, .handler_cost = 5us});
        cluster.add_source({.process_index = 1,
                            .pattern = pattern,
                            .operations_per_second = rate,
                            .payload_bytes = 100,
                            .target_index = 0});
        cluster.run_for(start_time);
        cluster.block_handlers(0, 3s);
        cluster.run_for(8s);
        refused_count += cluster.take_results().refused_count;
      }
      EXPECT_EQ(refused_count, 0) << "pattern " << static_cast<int>(pattern) << ", rate " << rate;
    }
  }
}

}  // namespace
}  // namespace seqlink::session::simulation
