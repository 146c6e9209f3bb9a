#include "common/fence_history.h"

#include <gtest/gtest.h>

#include "common/client_id.h"

namespace seqlink {
namespace {

MessageOrigin make_origin(std::uint64_t client_number, std::uint64_t epoch,
                          std::string_view name = "client.0") {
  return {make_client_key(make_client_id(name, client_number)), {epoch}};
}

TEST(FenceHistoryTest, FencesOnlyTheEarlierRequestsOfThatClient) {
  FenceHistory history;
  history.add_fence(make_client_id("client.0", 1), {10});
  history.add_fence(make_client_id("client.0", 2), {20});
  EXPECT_TRUE(history.is_fenced(make_origin(1, 9)));
  EXPECT_FALSE(history.is_fenced(make_origin(1, 11)));
  EXPECT_FALSE(history.is_fenced(make_origin(3, 9)));
  EXPECT_FALSE(history.is_fenced(make_origin(1, 9, "client.1")));
}

TEST(FenceHistoryTest, UnknownFenceHitsEveryEarlierOriginButNoMessageWithoutOne) {
  FenceHistory history;
  history.add_unknown_fences({10});
  EXPECT_TRUE(history.is_fenced(make_origin(1, 9)));
  EXPECT_FALSE(history.is_fenced(make_origin(1, 10)));
  EXPECT_FALSE(history.is_fenced({}));
}

TEST(FenceHistoryTest, ForgottenClientStaysFenced) {
  FenceHistory history(/*capacity=*/4);
  for (std::uint64_t number = 1; number <= 20; ++number) {
    history.add_fence(make_client_id("client.0", number), {number + 1});
    for (std::uint64_t earlier = 1; earlier <= number; ++earlier)
      ASSERT_TRUE(history.is_fenced(make_origin(earlier, earlier)));
    // An origin that at most `capacity` fences have followed is still decided exactly.
    ASSERT_FALSE(history.is_fenced(make_origin(100, std::max<std::uint64_t>(number, 4) - 3)));
  }
  EXPECT_TRUE(history.is_fenced(make_origin(100, 1)));
}

}  // namespace
}  // namespace seqlink
