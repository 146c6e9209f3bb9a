#include <gtest/gtest.h>

#include <latch>

#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

bool is_client_name(std::string_view name) { return get_peer_role(name) == PeerRole::client; }

TEST(PeerGroupTest, BlockedAndFullGroupDoesNotAffectOtherPeers) {
  const TestEnvironment environment;
  MessengerConfig config = environment.make_config("server");
  config.peer_groups = {{.contains_peer = is_client_name, .max_peer_count = 1}};
  std::latch release(1);
  const TestNode server(config, {.on_message = [&](Delivery& delivery) {
                          if (is_client_name(delivery.session.get_peer_name())) release.wait();
                        }});
  const TestNode first_client(environment.make_client_config("client.0"));
  const Session first_session = first_client.connect_to(server);
  send_messages(first_session, 0, 1);
  EXPECT_TRUE(server.wait_for_deliveries(1));

  const TestNode second_client(environment.make_client_config("client.1"));
  send_messages(second_client.connect_to(server), 0, 1);
  EXPECT_TRUE(wait_until([&] { return server->get_metrics().accept_errors > 0; }));
  const TestNode daemon(environment.make_config("daemon.0"));
  send_messages(daemon.connect_to(server), 0, 1);
  EXPECT_TRUE(server.wait_for_deliveries(2));
  EXPECT_EQ(server.get_delivered_indexes("daemon.0").size(), 1U);

  release.count_down();
  first_session.close();
  EXPECT_TRUE(server.wait_for_deliveries(3));
}

}  // namespace
}  // namespace seqlink::test
