// A rebind that the map cannot publish.
#include "integration/cluster/member_fixture.h"
#include "transport/socket.h"

namespace seqlink::test {
namespace {

using ClusterRebindTest = ClusterMemberTest;

TEST_F(ClusterRebindTest, OldPortAcceptsUntilTheMapHasTheNewOne) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_mesh(2, 2);
  const Address old_address = get_messenger(0).get_listen_address();
  kill_process("monitor.0");
  for (const auto& observer : observers) unwrap_result(observer->member->rebind());
  std::this_thread::sleep_for(std::chrono::seconds(3));
  get_messenger(0).abort_connections();
  send_and_confirm(0, 1);

  start_process("monitor.0");
  wait_until("the old port to close", [&] { return transport::open_listener(old_address).has_value(); });
  get_messenger(0).abort_connections();
  send_and_confirm(1, 0);
}

}  // namespace
}  // namespace seqlink::test
