#include "flow/tenant_turn_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "flow/tenant.h"

namespace seqlink::flow {
namespace {

using namespace std::chrono_literals;

class TenantTurnQueueTest : public testing::Test {
 protected:
  struct FakeSession {
    TenantShare share;
    Duration turn_time = 1ms;
    bool has_backlog = true;  // Otherwise its next request arrives after each turn.
    bool has_more_requests = true;
    Duration* used_time = nullptr;
  };

  void add_tenant(std::size_t session_count, FakeSession session) {
    session.share.tenant = &tenants_.emplace_back("client");
    for (std::size_t index = 0; index < session_count; ++index) queue_.push_turn(session.share, {session});
  }

  void run_turns(int turn_count) {
    for (int index = 0; index < turn_count; ++index) {
      FakeSession session;
      queue_.run_next_turn([&](const auto& turn) {
        session = turn.session;
        if (session.has_backlog && session.has_more_requests)
          queue_.push_turn(session.share, {session, /*is_backlog=*/true});
        return session.turn_time;
      });
      *session.used_time += session.turn_time;
      if (!session.has_backlog && session.has_more_requests) queue_.push_turn(session.share, {session});
    }
  }

  [[nodiscard]] double get_first_share() const { return 1.0 * first_time_ / (first_time_ + other_time_); }

  std::deque<Tenant> tenants_;
  TenantTurnQueue<FakeSession> queue_;
  Duration first_time_{};
  Duration other_time_{};
};

TEST_F(TenantTurnQueueTest, BusyTenantsShareTheTimeByWeight) {
  add_tenant(1, {.share = {.weight = 3}, .turn_time = 500us, .used_time = &first_time_});
  add_tenant(200, {.turn_time = 4ms, .used_time = &other_time_});
  run_turns(10'000);
  EXPECT_NEAR(get_first_share(), 0.75, 0.01);
}

TEST_F(TenantTurnQueueTest, BusyTenantGetsItsWeightBesideNewOnes) {
  add_tenant(1, {.share = {.weight = 5}, .used_time = &first_time_});
  for (int index = 0; index < 20; ++index) add_tenant(1, {.has_backlog = false, .used_time = &other_time_});
  run_turns(10'000);
  EXPECT_NEAR(get_first_share(), 0.2, 0.01);
}

TEST_F(TenantTurnQueueTest, NewTenantPrecedesBusyOnes) {
  for (int index = 0; index < 100; ++index) add_tenant(2, {.used_time = &other_time_});
  run_turns(1000);
  add_tenant(1, {.used_time = &first_time_});
  run_turns(1);
  EXPECT_EQ(first_time_, 1ms);
}

TEST_F(TenantTurnQueueTest, SessionWithoutABacklogPrecedesTheBacklogsOfItsTenant) {
  add_tenant(100, {.used_time = &other_time_});
  run_turns(1000);
  const TenantShare share{&tenants_.back()};
  queue_.push_turn(share, {{.share = share, .used_time = &first_time_}});
  run_turns(1);
  EXPECT_EQ(first_time_, 1ms);
}

// Bug 830.
TEST_F(TenantTurnQueueTest, SessionsOfALightTenantWaitForNoRoundOfBusyOnes) {
  for (int index = 0; index < 100; ++index)
    add_tenant(2, {.has_backlog = index % 2 == 0, .used_time = &other_time_});
  const TenantShare share{&tenants_.emplace_back("light")};
  for (int burst_count = 1; burst_count <= 20; ++burst_count) {
    run_turns(2000);
    for (int index = 0; index < 4; ++index)
      queue_.push_turn(share, {{.share = share, .has_more_requests = false, .used_time = &first_time_}});
    run_turns(6);
    ASSERT_EQ(first_time_, burst_count * 4ms);
  }
}

// Bug 830.
TEST_F(TenantTurnQueueTest, LightSessionOfABusyTenantWaitsForNoRound) {
  for (int index = 0; index < 100; ++index) add_tenant(1, {.used_time = &other_time_});
  const TenantShare share{&tenants_.back()};
  for (int request_count = 1; request_count <= 20; ++request_count) {
    run_turns(333);
    queue_.push_turn(share, {{.share = share, .has_more_requests = false, .used_time = &first_time_}});
    run_turns(1);
    ASSERT_EQ(first_time_, request_count * 1ms);
  }
}

TEST_F(TenantTurnQueueTest, ManySessionsWithoutABacklogGetOneShare) {
  add_tenant(1, {.used_time = &first_time_});
  add_tenant(200, {.has_backlog = false, .used_time = &other_time_});
  run_turns(10'000);
  EXPECT_NEAR(get_first_share(), 0.5, 0.01);
}

TEST_F(TenantTurnQueueTest, StalledTurnCostsItsTenantABoundedWait) {
  add_tenant(1, {.turn_time = 5s, .used_time = &first_time_});
  add_tenant(1, {.used_time = &other_time_});
  run_turns(3 + TenantTurnQueue<FakeSession>::kMaxChargedTime / 1ms);
  EXPECT_EQ(first_time_, 10s);
}

}  // namespace
}  // namespace seqlink::flow
