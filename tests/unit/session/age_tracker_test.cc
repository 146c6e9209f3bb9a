#include "session/age_tracker.h"

#include <gtest/gtest.h>

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

TEST(AgeTrackerTest, EachMessageKeepsItsAgeWhenEarlierOnesFinish) {
  AgeTracker tracker;
  tracker.record_range({1}, {2}, kStartTime);
  tracker.record_range({1}, {3}, kStartTime + 1s);
  EXPECT_EQ(tracker.get_age({1}, kStartTime + 5s), 5s);
  tracker.record_range({2}, {3}, kStartTime + 5s);
  EXPECT_EQ(tracker.get_age({2}, kStartTime + 5s), 5s);
  EXPECT_EQ(tracker.get_age({3}, kStartTime + 5s), 4s);
  EXPECT_EQ(tracker.get_age({4}, kStartTime + 5s), 0s);
  EXPECT_EQ(tracker.get_age({}, kStartTime + 5s), 0s);
}

TEST(AgeTrackerTest, AgeExcludesALocalPause) {
  AgeTracker tracker;
  tracker.record_range({1}, {1}, kStartTime);
  tracker.exclude_pause(30s, kStartTime + 31s);
  EXPECT_EQ(tracker.get_age({1}, kStartTime + 31s), 1s);
}

}  // namespace
}  // namespace seqlink::session
