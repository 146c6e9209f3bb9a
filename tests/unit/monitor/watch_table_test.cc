#include "monitor/service/watch_table.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace seqlink::monitor {
namespace {

class WatchTableTest : public testing::Test {
 protected:
  // From a small alphabet, so that many prefixes are equal, nested or siblings.
  std::string draw_key() {
    std::string key(generator() % 6, '\0');
    for (char& byte : key) byte = std::string_view("\0a\xff", 3)[generator() % 3];
    return key;
  }

  void add_random_watch(std::uint64_t request_number) {
    PendingRead watch{.client_name = "client." + std::to_string(generator() % 3),
                      .wait_deadline = TimePoint(Duration(generator() % 100))};
    watch.request.set_request_number(request_number);
    watch.request.mutable_watch()->set_prefix(draw_key());
    expected_watches[request_number] = watch;
    table.add_watch(std::move(watch));
  }

  template <typename Predicate>
  void expect_taken(const std::vector<PendingRead>& taken, const Predicate& is_expected) {
    for (const PendingRead& watch : taken) {
      EXPECT_TRUE(is_expected(watch));
      EXPECT_EQ(expected_watches.erase(watch.request.request_number()), 1);
    }
    std::set<std::pair<std::string, std::uint64_t>> expected_numbers;
    for (const auto& [number, watch] : expected_watches) {
      EXPECT_FALSE(is_expected(watch)) << "request_number " << number;
      expected_numbers.emplace(watch.client_name, number);
    }
    std::set<std::pair<std::string, std::uint64_t>> listed_numbers;
    for (const auto& [client_name, progress] : table.list_request_numbers()) {
      for (const std::uint64_t number : progress.request_numbers())
        listed_numbers.emplace(client_name, number);
    }
    EXPECT_EQ(listed_numbers, expected_numbers);
  }

  std::mt19937 generator{1};
  WatchTable table;
  std::map<std::uint64_t, PendingRead> expected_watches;
};

TEST_F(WatchTableTest, TakesTheSameWatchesAsALinearSearch) {
  for (std::uint64_t number = 1; number <= 5000 && !HasFailure(); ++number) {
    add_random_watch(number);
    const std::string key = draw_key();
    const TimePoint time(Duration(generator() % 20));
    if (number % 37 == 0) {
      expect_taken(table.take_expired_watches(time),
                   [&](const PendingRead& watch) { return watch.wait_deadline <= time; });
    } else if (number % 5 == 0) {
      expect_taken(table.take_matching_watches(key),
                   [&](const PendingRead& watch) { return key.starts_with(watch.request.watch().prefix()); });
    }
  }
  expect_taken(table.take_expired_watches(TimePoint::max()), [](const PendingRead&) { return true; });
}

}  // namespace
}  // namespace seqlink::monitor
