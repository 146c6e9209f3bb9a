#include "common/slab_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace seqlink {
namespace {

TEST(SlabPoolTest, BlocksAreAlignedAndDisjointAndEmptySlabsReturn) {
  ExtentPool extents;
  SlabPool slabs(extents);
  std::minstd_rand random(1);
  std::vector<std::span<std::byte>> blocks;
  std::size_t total_bytes = 0;
  for (int index = 0; index < 3000; ++index) {
    const std::size_t size = 1 + random() % (std::size_t{1} << random() % 17);
    const std::size_t alignment_bytes = std::size_t{1} << random() % 13;
    std::byte* block = slabs.allocate_block(size, alignment_bytes);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(block) % alignment_bytes, 0U);
    std::ranges::fill(blocks.emplace_back(block, size), static_cast<std::byte>(size));
    total_bytes += size;
  }
  std::ranges::shuffle(blocks, random);
  for (const std::span<std::byte> block : blocks) {
    EXPECT_EQ(std::ranges::count(block, static_cast<std::byte>(block.size())), std::ssize(block));
    slabs.free_block(block.data());
  }
  std::ignore = extents.take_min_free_bytes();
  EXPECT_GE(extents.take_min_free_bytes(), total_bytes);
}

}  // namespace
}  // namespace seqlink
