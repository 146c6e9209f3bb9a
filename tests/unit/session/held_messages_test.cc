#include "session/held_messages.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace seqlink::session {
namespace {

constexpr CallTag kRequestTag = make_request_tag({1}, TimePoint::max());

void add_requests(HeldMessages& held, std::size_t count) {
  for (; count > 0; --count) held.add_message(1, kRequestTag);
}

TEST(HeldMessagesTest, ReportsEachReleasedCallAndNoHeldOneOnEveryConnection) {
  std::minstd_rand random(1);
  HeldMessages held(4);
  std::set<std::uint64_t> expected_held;
  std::set<std::uint64_t> reported;
  for (int step = 0; step < 5000; ++step) {
    if (expected_held.size() < 1 + random() % 30) {
      expected_held.insert(held.add_message(held.get_dispatched().value + 1, kRequestTag).value);
    } else {
      const auto index = static_cast<std::ptrdiff_t>(random() % expected_held.size());
      const std::uint64_t sequence = expected_held.extract(std::next(expected_held.begin(), index)).value();
      ASSERT_EQ(held.release_message({sequence}, ReleasedBy::worker), sequence);
    }
    ASSERT_EQ(held.get_count(), expected_held.size());
    ASSERT_EQ(held.get_delivered().value,
              expected_held.empty() ? held.get_dispatched().value : *expected_held.begin() - 1);
    if (random() % 50 == 0) {
      reported.clear();
      held.repeat_reports();
    }
    if (random() % 5 != 0) continue;
    while (held.has_unreported_release()) {
      const auto [first, last] = held.take_released_range();
      ASSERT_GT(first, held.get_delivered());
      ASSERT_LE(first, last);
      for (std::uint64_t sequence = first.value; sequence <= last.value; ++sequence)
        reported.insert(sequence);
    }
    for (std::uint64_t sequence = held.get_delivered().value + 1; sequence <= held.get_dispatched().value;
         ++sequence)
      ASSERT_NE(reported.contains(sequence), expected_held.contains(sequence)) << sequence;
  }
}

TEST(HeldMessagesTest, OnlyAWorkersReleaseStopsEarlierRequestsFromCounting) {
  HeldMessages held(4);
  add_requests(held, 4);
  held.release_message({4}, ReleasedBy::handler);
  add_requests(held, 1);
  EXPECT_TRUE(held.is_limit_reached());
  held.release_message({3}, ReleasedBy::worker);
  add_requests(held, 2);
  EXPECT_FALSE(held.is_limit_reached());
  add_requests(held, 1);
  EXPECT_TRUE(held.is_limit_reached());
}

TEST(HeldMessagesTest, ExemptRequestStopsCountingOnce) {
  HeldMessages held(2);
  add_requests(held, 2);
  for (int count = 0; count < 2; ++count) held.exempt_request({2});
  EXPECT_FALSE(held.is_limit_reached());
  add_requests(held, 1);
  EXPECT_TRUE(held.is_limit_reached());
  held.release_message({2}, ReleasedBy::handler);
  held.exempt_request({2});
  EXPECT_TRUE(held.is_limit_reached());
}

TEST(HeldMessagesTest, LimitDoublesDuringAStallAndReturnsAtARelease) {
  HeldMessages held(4);
  add_requests(held, 4);
  held.add_stall_time(std::chrono::hours(1));
  EXPECT_TRUE(held.is_limit_reached());
  held.add_stall_time(HeldMessages::kStallTimeout / 2);
  add_requests(held, 7);
  EXPECT_FALSE(held.is_limit_reached());
  held.release_message({1}, ReleasedBy::worker);
  EXPECT_TRUE(held.is_limit_reached());
}

TEST(HeldMessagesTest, PlainMessagesAreRequestsOnlyAtFirstOrAfterAReply) {
  HeldMessages held(2);
  EXPECT_TRUE(held.is_request({}));
  for (int count = 0; count < 2; ++count) held.release_message(held.add_message(1, {}), ReleasedBy::worker);
  EXPECT_FALSE(held.is_request({}));
  held.record_reply();
  EXPECT_TRUE(held.is_request({}));
  EXPECT_FALSE(held.is_request(make_reply_tag({1})));
}

}  // namespace
}  // namespace seqlink::session
