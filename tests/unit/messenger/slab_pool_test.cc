#include "common/slab_pool.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <set>

#include "seqlink/message.h"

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

TEST(SlabPoolTest, LongLivedBlocksKeepOnlyTheirOwnPagesResident) {
  const auto page_bytes = static_cast<std::size_t>(::getpagesize());
  ExtentPool extents;
  SlabPool slabs(extents);
  std::vector<std::byte*> blocks(1000);
  for (std::byte*& block : blocks) {
    block = slabs.allocate_block(2 * page_bytes + 100, 1);
    std::fill_n(block, 2 * page_bytes + 100, std::byte{1});
  }
  constexpr std::size_t kKeptInterval = 7;  // Below the slot count, so no slab becomes empty.
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (index % kKeptInterval != 0) slabs.free_block(blocks[index]);
  }
  const auto count_resident_blocks = [&] {
    return std::ranges::count_if(blocks, [&](std::byte* block) {
      unsigned char state = 0;
      std::byte* page = block + page_bytes - reinterpret_cast<std::uintptr_t>(block) % page_bytes;
      return ::mincore(page, page_bytes, &state) == 0 && (state & 1) != 0;
    });
  };
  const auto finish_interval = [&] {
    slabs.start_interval();
    while (slabs.discard_idle_pages(3)) {
    }
  };

  finish_interval();
  EXPECT_EQ(count_resident_blocks(), 1000);
  finish_interval();
  EXPECT_LE(count_resident_blocks(), 1000 / kKeptInterval + 8);
  for (std::size_t index = 0; index < blocks.size(); index += kKeptInterval)
    EXPECT_EQ(std::count(blocks[index], blocks[index] + 2 * page_bytes + 100, std::byte{1}),
              2 * page_bytes + 100);
}

// One block in 40 stays, like the messages for one paused peer among 40.
TEST(SlabPoolKnownIssueTest, SmallLongLivedBlocksKeepAtMostTwiceTheirCostResident) {
  constexpr std::size_t kBlockBytes = 100;
  constexpr std::size_t kKeptInterval = 40;
  const auto page_bytes = static_cast<std::size_t>(::getpagesize());
  ExtentPool extents;
  SlabPool slabs(extents);
  std::vector<std::byte*> blocks(1000 * kKeptInterval);
  std::set<std::byte*> pages;
  for (std::byte*& block : blocks) {
    block = slabs.allocate_block(kBlockBytes, 1);
    std::fill_n(block, kBlockBytes, std::byte{1});
    pages.insert(block - reinterpret_cast<std::uintptr_t>(block) % page_bytes);
  }
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (index % kKeptInterval != 0) slabs.free_block(blocks[index]);
  }
  for (int interval = 0; interval < 3; ++interval) {
    slabs.start_interval();
    ASSERT_FALSE(slabs.discard_idle_pages(SIZE_MAX));
  }
  const auto resident_count = static_cast<std::size_t>(std::ranges::count_if(pages, [&](std::byte* page) {
    unsigned char state = 0;
    return ::mincore(page, page_bytes, &state) == 0 && (state & 1) != 0;
  }));
  const std::size_t cost_bytes = blocks.size() / kKeptInterval * (kBlockBytes + kMessageOverheadBytes);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(resident_count * page_bytes, 2 * cost_bytes)
                              << "each block keeps its page",
                          "each block keeps its page");
}

}  // namespace
}  // namespace seqlink
