// Replaces the CRC32C of a shared RocksDB library, which checks every value in a blob file.
//
// A portable build of RocksDB 7, such as Debian's, uses tables, which dominates the CPU time of a large read:
// see journal/monitor-performance.md. The dynamic linker prefers a program's own definition. If the library
// binds its own or renames it, this one is merely unused.
#include <algorithm>
#include <climits>
#include <cstdint>

#include "common/crc32c.h"

namespace rocksdb::crc32c {

// NOLINTNEXTLINE(readability-identifier-naming,misc-use-internal-linkage): RocksDB's name.
[[gnu::visibility("default")]] std::uint32_t Extend(std::uint32_t initial_crc, const char* bytes,
                                                    std::size_t byte_count) {
  std::uint32_t crc = ~initial_crc;
  for (std::size_t offset = 0; offset < byte_count; offset += INT_MAX) {
    const std::span part(bytes + offset, std::min<std::size_t>(byte_count - offset, INT_MAX));
    crc = seqlink::extend_crc32c(crc, std::as_bytes(part));
  }
  return ~crc;
}

}  // namespace rocksdb::crc32c
