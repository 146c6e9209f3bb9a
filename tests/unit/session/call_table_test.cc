#include "session/call_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace seqlink::session {
namespace {

TEST(CallTableTest, MatchesOrderedContainersUnderRandomOperations) {
  std::minstd_rand random(1);
  CallTable table;
  std::map<CallId, TimePoint> calls;
  std::set<std::pair<TimePoint, CallId>> deadlines;
  CallId completed_id;
  TimePoint now;
  for (int step = 0; step < 100'000; ++step) {
    const unsigned add_percent = step / 2000 % 2 == 0 ? 60 : 25;
    const unsigned percent = random() % 100;
    if (percent < add_percent) {
      const CallId id = table.allocate_id();
      const TimePoint deadline = now + Duration(random() % 500);
      CallCallback callback = [&completed_id, id](CallResult&) { completed_id = id; };
      table.add_call(id, {deadline}, callback);
      calls.emplace(id, deadline);
      deadlines.emplace(deadline, id);
    } else if (percent < 95 && !calls.empty()) {
      const auto [id, deadline] = *std::next(calls.begin(), static_cast<int>(random() % calls.size()));
      ASSERT_EQ(table.find_record(id)->deadline, deadline);
      CallResult result(ErrorCode::cancelled, {}, nullptr);
      table.take_callback(id)(result);
      ASSERT_EQ(completed_id, id);
      ASSERT_FALSE(table.take_callback(id));
      calls.erase(id);
      deadlines.erase({deadline, id});
    } else {
      now += Duration(5);
      while (!deadlines.empty() && deadlines.begin()->first <= now)
        ASSERT_EQ(table.take_expired_call(now), deadlines.extract(deadlines.begin()).value().second);
      ASSERT_FALSE(table.take_expired_call(now));
      ASSERT_EQ(table.get_next_deadline(), deadlines.empty() ? TimePoint::max() : deadlines.begin()->first);
    }
    const CallId recent_id{table.get_last_id().value + 1 - random() % 64};
    ASSERT_EQ(table.has_call(recent_id), calls.contains(recent_id));
    ASSERT_EQ(table.get_call_count(), calls.size());
    ASSERT_EQ(table.get_oldest_call(), calls.empty() ? std::nullopt : std::optional(calls.begin()->first));
  }
}

}  // namespace
}  // namespace seqlink::session
