// The only monitor of a cluster, whose disk no peer can repair.
#include "monitor/offline/offline.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

TEST(OnlyMonitorTest, MarkerOfARunInvalidatesACopyOfADiskWithoutAWriteId) {
  const DiskOwner owner{kClusterId, "monitor.0"};
  MemoryDisk copy_disk;
  require_value(initialize_disk(copy_disk, owner));
  const auto copy = require_value(Volume::open(copy_disk, owner, OpenMode::read_write));
  consensus::LogWrite write{.metadata = require_value(copy->get_log().read_metadata())};
  write.metadata.previous_write_id = 0;  // As after `init` of release 0.3.0.
  require_value(copy->get_log().write_log(write));

  NodeCluster cluster(1);
  cluster.start_monitor(0, copy_disk.get_durable_image());
  cluster.write_keys(1);
  const std::uint64_t marker = cluster.get_node(0).get_replica().get_metadata().write_id;
  EXPECT_EQ(get_error_code(copy->verify_log_of_only_voter({}, marker)), ErrorCode::corrupt_data);
}

}  // namespace
}  // namespace seqlink::monitor
