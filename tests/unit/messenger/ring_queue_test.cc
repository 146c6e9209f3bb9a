#include "common/ring_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace seqlink {
namespace {

TEST(RingQueueTest, MatchesDequeWhileItGrowsAndShrinks) {
  std::minstd_rand random(1);
  RingQueue<std::unique_ptr<int>> queue;
  std::deque<int> expected;
  int next_value = 0;
  for (int round = 0; round < 400; ++round) {
    const std::size_t max_count = round % 8 == 0 ? 200 : 4;
    for (std::size_t count = random() % max_count; count > 0; --count) {
      queue.push_back(std::make_unique<int>(next_value));
      expected.push_back(next_value++);
    }
    ASSERT_EQ(queue.size(), expected.size());
    for (std::size_t index = 0; index < expected.size(); ++index) ASSERT_EQ(*queue[index], expected[index]);
    for (std::size_t count = random() % (expected.size() + 1); count > 0; --count) {
      ASSERT_EQ(*queue.pop_front(), expected.front());
      expected.pop_front();
    }
    ASSERT_EQ(queue.empty(), expected.empty());
  }
}

}  // namespace
}  // namespace seqlink
