// The credit of the sessions of a tenant with max_request_bytes.
#include <gtest/gtest.h>

#include <deque>

#include "session/receive_channel.h"
#include "unit/flow/fake_peer.h"

namespace seqlink::session {
namespace {

using flow::kMiB;

constexpr std::size_t kMaxRequestBytes = 16 * kMiB;

// The receiving half of a client's channel 0.
class ClientChannel {
 public:
  ClientChannel(flow::MemoryBudget& budget, flow::Tenant& tenant) : receiver_(budget, 0) {
    receiver_.set_tenant(&tenant, &peer_);
  }

  // Each of these two returns the sender's credit.
  std::size_t announce_messages(std::size_t payload_bytes, std::size_t message_count = 1) {
    const std::size_t cost = flow::get_message_cost(payload_bytes);
    receiver_.announce_plain_message();
    receiver_.handle_credit_request({0, cost, message_count * cost}, peer_.condition);
    return take_credit();
  }
  std::size_t take_credit() {
    receiver_.serve_credit_request(peer_.condition);
    return credit_bytes_ += receiver_.take_position().credit_bytes;
  }

  void start_message(std::uint32_t payload_bytes) {
    credit_bytes_ -= flow::get_message_cost(payload_bytes);
    const std::array<std::byte, 1> fragment{};
    ASSERT_TRUE(receiver_.handle_data({.sequence = receiver_.get_received().get_next(),
                                       .payload_size = payload_bytes,
                                       .fragment = fragment}));
  }
  void continue_message(std::size_t max_bytes = SIZE_MAX) {
    const std::vector<std::byte> fragment(std::min(max_bytes, receiver_.get_unfilled_bytes().size()));
    ASSERT_TRUE(receiver_.handle_continuation(fragment));
  }
  void confirm_message() {
    Message message;
    receiver_.release_message(receiver_.take_message(message));
  }
  void handle_tick() {
    receiver_.handle_tick(peer_.condition, flow::kTickInterval, now_ += flow::kTickInterval);
  }

 private:
  flow::FakePeer peer_;
  ReceiveChannel receiver_;
  std::size_t credit_bytes_ = 0;
  TimePoint now_ = flow::kStartTime;
};

class TenantCreditTest : public testing::Test {
 protected:
  TenantCreditTest() {
    registry_.set_limits(
        std::make_shared<TenantLimitTable>(TenantLimitTable{{"*", {.max_request_bytes = kMaxRequestBytes}}}));
  }

  ClientChannel& add_session() { return sessions_.emplace_back(budget_, *tenant_); }
  // Its message reaches the limit, and arrives slowly.
  ClientChannel& add_slow_session() {
    ClientChannel& session = add_session();
    EXPECT_GT(session.announce_messages(kMaxRequestBytes), kMaxRequestBytes);
    session.start_message(kMaxRequestBytes);
    for (Duration time{}; time < flow::kStuckTimeout; time += flow::kTickInterval) {
      session.continue_message(1000);
      session.handle_tick();
    }
    return session;
  }

  flow::MemoryBudget budget_{1024 * kMiB, 64 * kMiB};
  flow::TenantRegistry registry_;
  const std::shared_ptr<flow::Tenant> tenant_ = registry_.acquire_tenant("client.a");
  std::deque<ClientChannel> sessions_;
};

// Bug 829.
TEST_F(TenantCreditTest, SlowTransferKeepsNoCreditFromOtherSessions) {
  add_slow_session();
  EXPECT_GT(add_session().announce_messages(kMiB), kMiB);
}

TEST_F(TenantCreditTest, SlowMessageCountsAgainWhileItWaits) {
  ClientChannel& first = add_slow_session();
  ClientChannel& second = add_slow_session();
  first.continue_message();
  second.continue_message();
  EXPECT_LT(add_session().announce_messages(kMiB), kMiB);
}

// Bug 831.
TEST_F(TenantCreditTest, StreamGetsCreditBesideTheUnusedCreditOfOtherSessions) {
  for (int index = 0; index < 20; ++index) {
    ClientChannel& session = add_session();
    ASSERT_GT(session.announce_messages(kMiB), kMiB);
    session.start_message(kMiB);
    session.continue_message();
    session.confirm_message();
    session.take_credit();
  }
  ClientChannel& stream = add_session();
  constexpr std::uint32_t kPayloadBytes = 256 << 10;
  EXPECT_GE(stream.announce_messages(kPayloadBytes, 100), kMaxRequestBytes / 3);
  stream.start_message(kPayloadBytes);
  stream.continue_message();
  const std::size_t credit_bytes = stream.take_credit();
  stream.confirm_message();
  EXPECT_GT(stream.take_credit(), credit_bytes);
}

TEST_F(TenantCreditTest, StreamsShareABoundedCredit) {
  for (int index = 0; index < 100; ++index) add_session().announce_messages(4 * kMiB, 100);
  EXPECT_LE(budget_.get_borrowed_bytes(), 3 * kMaxRequestBytes);
}

}  // namespace
}  // namespace seqlink::session
