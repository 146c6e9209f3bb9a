#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "common/block_cache.h"
#include "common/release_queue.h"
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

TEST(PayloadTest, ThreadCachesABoundedAmountAndFreesItAtExit) {
  const std::size_t initial_bytes = get_heap_block_bytes();
  std::thread([&] {
    std::vector<PayloadBuffer> buffers(1000);
    for (PayloadBuffer& buffer : buffers) buffer = PayloadBuffer(4096, 4096);
    buffers.clear();
    EXPECT_GT(get_heap_block_bytes(), initial_bytes + (1 << 20));
    EXPECT_LE(get_heap_block_bytes(), initial_bytes + (2 << 20));
  }).join();
  EXPECT_EQ(get_heap_block_bytes(), initial_bytes);
}

TEST(PayloadTest, ThreadFreesTheCachedBlocksOfABurstWhileItUsesOthers) {
  const std::size_t initial_bytes = get_heap_block_bytes();
  std::thread([&] {
    std::vector<PayloadBuffer> buffers(100);
    for (PayloadBuffer& buffer : buffers) buffer = PayloadBuffer(4096);
    buffers.clear();
    EXPECT_GT(get_heap_block_bytes(), initial_bytes + 100 * 4096);
    for (int count = 0; count < 100'000; ++count) std::ignore = PayloadBuffer(100);
    EXPECT_LT(get_heap_block_bytes(), initial_bytes + 4096);
  }).join();
}

// As happens to a thread that closes sessions with received messages. See journal/lock-cycle-soak.md.
TEST(PayloadTest, ThreadThatAllocatedASizeOnceDoesNotAccumulateBlocksOfOtherThreads) {
  constexpr std::size_t kPayloadBytes = std::size_t{64} << 10;
  const std::size_t initial_bytes = get_heap_block_bytes();
  std::vector<PayloadBuffer> buffers;
  std::thread([&] {
    for (int count = 0; count < 100; ++count) buffers.emplace_back(kPayloadBytes);
  }).join();
  std::size_t retained_bytes = 0;
  std::thread([&] {
    std::ignore = PayloadBuffer(kPayloadBytes);
    buffers.clear();
    retained_bytes = get_heap_block_bytes() - initial_bytes;
  }).join();
  EXPECT_LE(retained_bytes, 4 * kPayloadBytes);
}

TEST(PayloadTest, EveryRangeOfAGatheredPayloadHasTheBytesOfItsSegments) {
  const Payload inner =
      Payload::gather_segments(std::array{Payload::copy_from("d"), Payload::copy_from("efg")});
  const Payload payload = Payload::gather_segments(
      std::array{Payload::copy_from("abc"), Payload(), inner, Payload::copy_from("hi")});
  const std::string_view expected = "abcdefghi";
  ASSERT_EQ(payload.size(), expected.size());
  for (std::size_t offset = 0; offset <= expected.size(); ++offset) {
    for (std::size_t size = 0; offset + size <= expected.size(); ++size) {
      std::string copy(size, '-');
      payload.copy_to(offset, std::as_writable_bytes(std::span(copy)));
      EXPECT_EQ(copy, expected.substr(offset, size));
      EXPECT_EQ(payload.make_slice(offset, size).get_text(), expected.substr(offset, size));
    }
  }
  EXPECT_EQ(Payload(payload).data(), payload.data());
  EXPECT_TRUE(Payload::gather_segments({}).empty());
}

TEST(PayloadTest, WrappedBufferIsReleasedOnceAfterItsLastSlice) {
  const std::array<std::byte, 8> bytes{};
  std::atomic<int> release_count = 0;
  Payload slice = Payload::wrap_buffer(bytes, [&] { ++release_count; }).make_slice(2, 1);
  flush_release_queue();
  EXPECT_EQ(slice.data(), &bytes[2]);
  EXPECT_EQ(release_count, 0);
  slice = Payload::wrap_buffer(bytes, nullptr);
  flush_release_queue();
  EXPECT_EQ(slice.size(), bytes.size());
  EXPECT_EQ(release_count, 1);
}

TEST(PayloadTest, ReleaseBatchKeepsCallbacksOnItsThread) {
  std::thread::id thread_id;
  ReleaseBatch batch;
  {
    const ReleaseBatch::Scope scope(batch);
    std::ignore = Payload::wrap_buffer({}, [&] { thread_id = std::this_thread::get_id(); });
  }
  flush_release_queue();
  EXPECT_EQ(thread_id, std::thread::id());
  batch.run_callbacks();
  EXPECT_EQ(thread_id, std::this_thread::get_id());
}

}  // namespace
}  // namespace seqlink
