// Runs the primary of docs/guides/call-groups.md.
#include <algorithm>

#include "integration/call_group/fixture.h"

namespace {

std::vector<seqlink::Session> replicas;
seqlink::test::SharedList<std::string> cleaned_peer_names;

void schedule_cleanup(const seqlink::Session& replica) {
  cleaned_peer_names.append_value(replica.get_peer_name());
}

#include "replicate_write.inc"

}  // namespace

namespace seqlink::test {

TEST_F(CallGroupTest, PrimaryOfTheGuideCompletesAWriteBesideAHungReplica) {
  start_nodes(3, make_config(1), {.on_message = replicate_write});
  ::replicas = sessions;
  replicas[0].is_holding = true;
  const TestNode client(make_config(9));
  ASSERT_TRUE(client.connect_to(*caller).call(make_message(0), kTestTimeout, [&](CallResult& result) {
    outcomes.append_value(std::string(result ? "reply" : to_string(result.error())));
  }));
  EXPECT_THAT(outcomes.take_values(1), testing::ElementsAre("reply"));
  replicas[0].answer_calls(1);
  EXPECT_THAT(cleaned_peer_names.take_values(1), testing::ElementsAre("daemon.2"));
}

}  // namespace seqlink::test
