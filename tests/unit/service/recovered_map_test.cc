// The map's values after a forced recovery.
#include <gtest/gtest-spi.h>

#include "map/map_values.h"
#include "unit/monitor/admin_commands.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

TEST(RecoveredMapKnownIssueTest, ConfirmedValueKeepsItsEpoch) {
  NodeCluster cluster;
  cluster.run_for(1s);
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t survivor = (leader + 1) % 3;
  // The survivor receives the entry, and no later commit index.
  const consensus::LogIndex commit_index = cluster.get_node(leader).get_replica().get_status().commit_index;
  cluster.filter_packet = [&](const NodeCluster::Packet& packet) {
    if (packet.recipient != survivor || !packet.has_kind(PeerMessageKind::consensus)) return true;
    return require_value(consensus::decode_message(packet.message.payload)).index <= commit_index;
  };
  client::proto::Request request = make_write(1, "key", "value");
  request.mutable_admin()->set_operation(map::proto::AdminRequest::CHANGE_VALUE);
  request.mutable_admin()->set_key("key");
  request.mutable_admin()->set_value("value");
  const std::uint64_t confirmed_epoch = cluster.execute_request(leader, request).admin().epoch();
  ASSERT_GT(confirmed_epoch, 0);
  cluster.run_for(50ms);
  for (const std::size_t id : {leader, (leader + 2) % 3}) cluster.start_monitor(id, MemoryDiskImage{});
  cluster.filter_packet = nullptr;
  cluster.run_for(3s);
  force_recovery(cluster, {0, 1, 2});
  cluster.run_for(10s);

  request.mutable_admin()->set_operation(map::proto::AdminRequest::READ_VALUE);
  request.mutable_admin()->clear_value();
  const std::vector<MapValue> values = require_value(map::decode_value_records(
      cluster.execute_request(cluster.wait_for_leader(), request).admin().value_records()));
  ASSERT_EQ(values.size(), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(values[0].epoch.value, confirmed_epoch), "confirmed_epoch");
}

}  // namespace
}  // namespace seqlink::monitor
