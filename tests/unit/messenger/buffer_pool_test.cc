#include "seqlink/buffer_pool.h"

#include <gmock/gmock.h>

#include <atomic>

#include "common/release_queue.h"

namespace seqlink {
namespace {

class BufferPoolTest : public ::testing::Test {
 protected:
  std::span<std::byte> get_memory(std::size_t offset, std::size_t size) {
    return std::span(memory_).subspan(offset, size);
  }

 private:
  alignas(4096) std::array<std::byte, 16384> memory_{};
};

TEST_F(BufferPoolTest, UsesTheFirstRegionWithAFreeBufferAndCountsMisses) {
  const auto pool = BufferPool::create({{get_memory(0, 1000), 512}, {get_memory(4096, 4096), 4096, 100}});
  ASSERT_TRUE(pool);
  EXPECT_EQ(pool->get_alignment_bytes(), 512U);
  auto first = pool->try_allocate_buffer(512);
  ASSERT_TRUE(first);
  EXPECT_EQ(pool->find_region(first->get_bytes().data()), 0U);
  EXPECT_FALSE(pool->try_allocate_buffer(99));
  auto second = pool->try_allocate_buffer(100);
  ASSERT_TRUE(second);
  EXPECT_EQ(pool->find_region(second->get_bytes().data()), 1U);
  EXPECT_EQ(second->get_bytes().size(), 100U);
  EXPECT_EQ(pool->find_region(get_memory(8192, 1).data()), std::nullopt);

  for (const std::size_t size : {0, 100, 4097}) EXPECT_FALSE(pool->try_allocate_buffer(size));
  EXPECT_THAT(pool->get_status(), ::testing::FieldsAre(2, 0, 2));
}

TEST_F(BufferPoolTest, BufferReturnsWithItsLastSlice) {
  const auto pool = BufferPool::create({{get_memory(0, 4096), 4096}});
  Payload slice = pool->try_allocate_buffer(4096).value().to_payload().make_slice(10, 1);
  EXPECT_EQ(pool->get_status().free_buffer_count, 0U);
  slice = {};
  EXPECT_EQ(pool->get_status().free_buffer_count, 1U);
}

TEST_F(BufferPoolTest, MemoryIsReleasedAfterThePoolAndItsBuffers) {
  std::atomic<int> release_count = 0;
  auto buffer =
      BufferPool::create({{get_memory(0, 4096), 4096}}, [&] { ++release_count; })->try_allocate_buffer(1);
  flush_release_queue();
  EXPECT_EQ(release_count, 0);
  buffer.reset();
  flush_release_queue();
  EXPECT_EQ(release_count, 1);
}

TEST_F(BufferPoolTest, RefusesInvalidRegions) {
  const auto get_error = [](const std::vector<BufferRegion>& regions) {
    const auto pool = BufferPool::create(regions, [] { ADD_FAILURE() << "on_release ran"; });
    flush_release_queue();
    return pool ? "" : pool.error().message;
  };
  using ::testing::HasSubstr;
  EXPECT_THAT(get_error({{get_memory(0, 512), 0}}), HasSubstr("buffer_bytes 0"));
  EXPECT_THAT(get_error({{get_memory(0, 512), 513}}), HasSubstr("buffer_bytes 513 <= memory size 512"));
  EXPECT_THAT(get_error({{get_memory(0, 512), 512, 0}}), HasSubstr("min_payload_bytes 0"));
  EXPECT_THAT(get_error({{get_memory(0, 512), 512}, {get_memory(511, 512), 512}}),
              HasSubstr("regions[1] overlaps regions[0]"));
}

}  // namespace
}  // namespace seqlink
