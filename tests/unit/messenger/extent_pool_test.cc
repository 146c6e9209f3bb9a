#include "common/extent_pool.h"

#include <gtest/gtest.h>

#include <random>

namespace seqlink {
namespace {

constexpr std::size_t kMiB = std::size_t{1} << 20;

std::size_t get_free_bytes(ExtentPool& pool) {
  std::ignore = pool.take_min_free_bytes();
  return pool.take_min_free_bytes();
}

TEST(ExtentPoolTest, SplitsAndCoalescesFreeExtents) {
  ExtentPool pool;
  std::byte* address = pool.allocate_extent(3 * kMiB);
  pool.free_extent(address, 3 * kMiB);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(pool.allocate_extent(kMiB - 1), address + index * kMiB);
  for (const std::size_t index : {0, 2, 1}) pool.free_extent(address + index * kMiB, kMiB - 1);
  EXPECT_EQ(pool.allocate_extent(3 * kMiB), address);
  pool.free_extent(address, 3 * kMiB);
}

TEST(ExtentPoolTest, ReportsOnlyTheBytesThatNoAllocationNeeded) {
  ExtentPool pool;
  pool.free_extent(pool.allocate_extent(3 * kMiB), 3 * kMiB);
  EXPECT_EQ(pool.take_min_free_bytes(), 0U);
  pool.free_extent(pool.allocate_extent(kMiB), kMiB);
  EXPECT_EQ(pool.take_min_free_bytes(), 2 * kMiB);
  pool.unmap_free_bytes(2 * kMiB);
  EXPECT_EQ(get_free_bytes(pool), kMiB);
}

TEST(ExtentPoolTest, ThrowsForASizeThatCannotBeMapped) {
  ExtentPool pool;
  for (const std::size_t size : {SIZE_MAX, SIZE_MAX / 4})
    EXPECT_THROW(std::ignore = pool.allocate_extent(size), std::bad_alloc);
}

TEST(ExtentPoolTest, RandomExtentsDoNotOverlapAndFragmentationIsBounded) {
  ExtentPool pool;
  std::minstd_rand random(1);
  std::map<std::byte*, std::size_t> extents;
  std::size_t allocated_bytes = 0;
  std::size_t peak_bytes = 0;
  for (std::size_t step = 0; step < 20'000 || !extents.empty(); ++step) {
    if (step < 20'000) {
      const std::size_t size =
          (1 + random() % (1 + step / 100)) * kMiB / 8;  // Growing sizes fragment the most.
      std::byte* address = pool.allocate_extent(size);
      address[0] = address[size - 1] = std::byte{1};
      for (const auto& [other, other_size] : extents)
        ASSERT_TRUE(other + other_size <= address || address + size <= other);
      extents.emplace(address, size);
      allocated_bytes += size;
      peak_bytes = std::max(peak_bytes, allocated_bytes);
      ASSERT_LE(allocated_bytes + get_free_bytes(pool), peak_bytes + ExtentPool::kMaxUnusableBytes);
      if (extents.size() < 30) continue;
    }
    const auto node =
        extents.extract(std::next(extents.begin(), static_cast<std::ptrdiff_t>(random() % extents.size())));
    pool.free_extent(node.key(), node.mapped());
    allocated_bytes -= node.mapped();
  }
}

}  // namespace
}  // namespace seqlink
