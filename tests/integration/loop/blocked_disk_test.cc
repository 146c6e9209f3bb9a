// A disk whose fsync blocks. The linker redirects fsync here.
#include "integration/messenger/fixture.h"
#include "support/messenger/tcp_socket.h"
#include "transport/name_query.h"

namespace {

std::atomic<seqlink::test::Gate*> fsync_gate = nullptr;  // Blocks the next call only.

}  // namespace

int call_real_fsync(int descriptor) asm("__real_fsync");
int call_gated_fsync(int descriptor) asm("__wrap_fsync");
int call_gated_fsync(int descriptor) {
  if (seqlink::test::Gate* gate = fsync_gate.exchange(nullptr)) gate->wait_for_open();
  return call_real_fsync(descriptor);
}

namespace seqlink::test {
namespace {

using BlockedDiskTest = MessengerTest;

TEST_F(BlockedDiskTest, ConnectorAnswersWhileASupersededProcessStoresTheIncarnation) {
  Gate gate;
  const TestNode peer(make_config(2));
  const TestNode node(make_config(1));
  establish_session(node, peer);
  fsync_gate = &gate;
  peer->update_peer(node->get_name(), {.incarnation = node->get_incarnation(), .is_retired = true});
  EXPECT_TRUE(gate.wait_for_arrival());
  const TcpSocket socket = TcpSocket::connect_to(node->get_listen_address());
  EXPECT_TRUE(socket.write_all(transport::kNameQuery));
  EXPECT_TRUE(wait_until([&] { return socket.is_closed_by_peer(); }));
  gate.open();
}

// Bug 759.
TEST_F(BlockedDiskTest, ProcessIsSupersededWhileItStoresAPeersIncarnation) {
  Gate gate;
  std::atomic<bool> is_superseded = false;
  const TestNode node(make_config(1), {.on_superseded = [&](Incarnation) { is_superseded = true; }});
  establish_session(TestNode(make_config(2)), node);
  // The restarted peer has stored the node's incarnation, so only the node writes.
  const TestNode peer(make_config(2));
  fsync_gate = &gate;
  establish_session(peer, node);
  EXPECT_TRUE(gate.wait_for_arrival());
  establish_session(node, peer);
  peer->update_peer(node->get_name(), {.incarnation = node->get_incarnation(), .is_retired = true});
  EXPECT_TRUE(wait_until([&] { return is_superseded.load(); }));
  gate.open();
}

}  // namespace
}  // namespace seqlink::test
