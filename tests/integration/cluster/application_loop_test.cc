// A daemon whose handlers run in its own event loop.
#include "seqlink/application_loop.h"

#include "integration/cluster/member_fixture.h"

namespace seqlink::test {
namespace {

TEST_F(ClusterMemberTest, DaemonWithAnApplicationLoopBootsReceivesAndShutsDown) {
  start_cluster({.daemon_count = 2});
  ClusterConfig config = load_config(0);
  config.messenger.application_loops = true;
  const Observer& receiver = start_member(config);
  start_member(load_config(1));
  const auto loop = unwrap_result(ApplicationLoop::attach_thread(get_messenger(0)));
  ASSERT_TRUE(unwrap_result(get_messenger(1).open_session("daemon.0")).send({}));
  wait_until("the message and on_map_change", [&] {
    EXPECT_TRUE(loop->process_events());
    return receiver.message_count == 1 && receiver.is_reported_up;
  });
  receiver.member->shutdown();
  EXPECT_FALSE(loop->process_events());
  wait_until_state(0, "down");
}

}  // namespace
}  // namespace seqlink::test
