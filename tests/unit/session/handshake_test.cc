#include "session/handshake.h"

#include <gtest/gtest.h>

namespace seqlink::session {
namespace {

using Action = Handshake::Action;
using Decision = Handshake::Decision;

// Starts with an open session.
class HandshakeTest : public testing::Test {
 protected:
  HandshakeTest() { complete_handshake(); }

  void complete_handshake() {
    EXPECT_EQ(controller.handle_hello(follower.make_hello(false, {}), false), Decision{Action::activate});
    const wire::Accept accept = make_next_accept();
    EXPECT_EQ(follower.handle_accept(accept, false), Decision{Action::activate});
    follower.open_connection(&accept);
  }
  wire::Accept make_next_accept() {
    controller.open_connection(nullptr);
    return controller.make_accept({});
  }

  Handshake controller{true, {{10}, 1}};
  Handshake follower{false, {{20}, 2}};
};

TEST_F(HandshakeTest, EitherSideResumesWithItsFirstFlight) {
  EXPECT_EQ(controller.handle_hello(follower.make_hello(true, {}), true), Decision{Action::resume});
  EXPECT_EQ(follower.handle_accept(make_next_accept(), true), Decision{Action::resume});
}

TEST_F(HandshakeTest, DelayedFirstFlightDoesNotDisplaceANewerConnection) {
  const wire::Hello early_hello = follower.make_hello(true, {});
  const wire::Hello hello = follower.make_hello(false, {});
  const wire::Accept accept = make_next_accept();
  complete_handshake();
  EXPECT_EQ(controller.handle_hello(early_hello, false), Decision{Action::close});
  EXPECT_EQ(controller.handle_hello(hello, true), Decision{Action::close});
  EXPECT_EQ(follower.handle_accept(accept, true), Decision{Action::close});
  EXPECT_EQ(follower.handle_accept(accept, false), Decision{Action::close});
}

TEST_F(HandshakeTest, ControllerWinsWhenFirstFlightsCross) {
  const wire::Hello hello = follower.make_hello(true, {});
  const wire::Accept accept = make_next_accept();
  EXPECT_EQ(controller.handle_hello(hello, false), Decision{Action::close});
  EXPECT_EQ(follower.handle_accept(accept, true), Decision{Action::resume});
}

TEST_F(HandshakeTest, HelloReplacesAConnectionThatTheFollowerNeverSaw) {
  make_next_accept();
  EXPECT_EQ(controller.handle_hello(follower.make_hello(false, {}), false), Decision{Action::activate});
}

TEST_F(HandshakeTest, ClosedEpochIsNeverReopened) {
  follower.close_epoch();
  const wire::Accept accept = make_next_accept();
  EXPECT_EQ(follower.handle_accept(accept, true), Decision{Action::answer_with_hello});
  EXPECT_EQ(follower.handle_accept(accept, false), Decision{Action::close});
  EXPECT_EQ(controller.handle_hello(follower.make_hello(false, {}), true),
            (Decision{Action::activate, ResetReason::peer_closed}));
  controller.close_epoch();
  EXPECT_EQ(make_next_accept().epoch, accept.epoch + 1);
}

TEST_F(HandshakeTest, EarlyDataOfAClosedSessionIsNotTaken) {
  controller.close_epoch();
  EXPECT_EQ(controller.handle_hello(follower.make_hello(true, {}), false), Decision{Action::activate});
  EXPECT_EQ(follower.handle_accept(make_next_accept(), false),
            (Decision{Action::activate, ResetReason::peer_closed}));
}

TEST_F(HandshakeTest, HigherIncarnationResetsTheSessionAndOutdatesTheOldOne) {
  const Handshake restarted(false, {{21}, 3});
  EXPECT_EQ(controller.handle_hello(restarted.make_hello(false, {}), true),
            (Decision{Action::activate, ResetReason::peer_restarted}));
  EXPECT_EQ(controller.handle_hello(follower.make_hello(true, {}), false), Decision{Action::reject});
  EXPECT_TRUE(controller.is_outdated({{21}, 4}));
}

TEST_F(HandshakeTest, ClaimOfAHigherIncarnationIsReportedAndChangesNothing) {
  wire::Hello claim = follower.make_hello(false, {});
  claim.receiver.incarnation = {99};
  claim.sender.incarnation = {21};
  EXPECT_EQ(controller.handle_hello(claim, true), Decision{Action::report_superseded});
  EXPECT_EQ(controller.handle_hello(follower.make_hello(true, {}), true), Decision{Action::resume});
}

}  // namespace
}  // namespace seqlink::session
