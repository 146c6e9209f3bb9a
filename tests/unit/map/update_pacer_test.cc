#include "map/update_pacer.h"

#include <gtest/gtest.h>

namespace seqlink::map {
namespace {

constexpr std::size_t kQuarterBytes = UpdatePacer::kMaxUnconfirmedBytes / 4;

class UpdatePacerTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"a", "b", "c", "d"}) ASSERT_TRUE(admit_update(name));
  }

  bool admit_update(const std::string& name) { return pacer.admit_update(name, kQuarterBytes, {7}, now); }

  TimePoint now;
  UpdatePacer pacer;
};

TEST_F(UpdatePacerTest, WaitingSubscribersGetTheConfirmedBytesInOrder) {
  for (const char* name : {"e", "f", "e"}) EXPECT_FALSE(admit_update(name));
  EXPECT_TRUE(pacer.admit_update("g", UpdatePacer::kMaxSmallUpdateBytes, {7}, now));
  pacer.handle_confirmation("a", {6});
  EXPECT_EQ(pacer.take_next_subscriber(now), std::nullopt);
  pacer.handle_confirmation("a", {7});
  EXPECT_FALSE(admit_update("g"));
  EXPECT_EQ(pacer.take_next_subscriber(now), "e");
  EXPECT_TRUE(admit_update("e"));
  EXPECT_EQ(pacer.take_next_subscriber(now), std::nullopt);
  pacer.release_updates("b");
  EXPECT_EQ(pacer.take_next_subscriber(now), "f");
}

TEST_F(UpdatePacerTest, SecondUpdateWaitsForTheConfirmationOnlyUnderLoad) {
  pacer.release_updates("b");
  EXPECT_FALSE(admit_update("a"));
  for (const char* name : {"a", "c", "d"}) pacer.release_updates(name);
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(pacer.admit_update("a", 1 << 20, {7}, now));
}

TEST_F(UpdatePacerTest, SilentSubscribersHoldUpTheOthersUntilTheTimeout) {
  EXPECT_FALSE(admit_update("e"));
  EXPECT_EQ(pacer.take_next_subscriber(now + UpdatePacer::kConfirmationTimeout - Duration(1)), std::nullopt);
  EXPECT_EQ(pacer.take_next_subscriber(now + UpdatePacer::kConfirmationTimeout), "e");
}

}  // namespace
}  // namespace seqlink::map
