#include <gtest/gtest.h>

#include <thread>

#include "seqlink/message.h"

namespace seqlink {
namespace {

TEST(PayloadTest, ReusesTheBlockOfAFreedPayloadOfTheSameSize) {
  const std::byte* first_data = Payload::copy_from(std::string(4096, 'a')).data();
  EXPECT_EQ(Payload::copy_from(std::string(4096, 'b')).data(), first_data);
}

TEST(PayloadTest, KeepsLivePayloadsOfEverySizeIntact) {
  std::vector<std::pair<Payload, std::string>> kept;
  for (std::size_t size = 1; size < (std::size_t{1} << 20); size += size / 7 + 1) {
    const std::string text(size, static_cast<char>('a' + size % 26));
    kept.emplace_back(Payload::copy_from(text).make_slice(0, size), text);
    EXPECT_EQ(Payload::copy_from(std::string(size, '-')).size(), size);
  }
  for (const auto& [payload, text] : kept) EXPECT_EQ(payload.get_text(), text);
}

// The variable is constructed before the thread's block cache, and so is destroyed after it.
TEST(PayloadTest, MayOutliveTheBlockCacheOfItsThread) {
  std::thread([] {
    thread_local Payload payload;
    payload = Payload::copy_from("first");
    payload = Payload::copy_from("other");
    EXPECT_EQ(payload.get_text(), "other");
  }).join();
}

}  // namespace
}  // namespace seqlink
