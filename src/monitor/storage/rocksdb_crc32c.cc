// Replaces the CRC32C of a shared RocksDB library, which checks every value in a blob file.
//
// A portable x86-64 build of RocksDB 7, such as Debian's, uses tables, which dominates the CPU time of a
// large read: see journal/monitor-performance.md. The dynamic linker prefers a program's own definition. If
// the library binds its own or renames it, this one is merely unused.
#if defined(__x86_64__)

#include <dlfcn.h>
#include <nmmintrin.h>

#include <cstdint>
#include <cstring>

namespace {

[[gnu::target("sse4.2")]] std::uint32_t extend_in_hardware(std::uint32_t initial_crc, const char* bytes,
                                                           std::size_t byte_count) {
  std::uint64_t crc = ~initial_crc;
  for (std::uint64_t word = 0; byte_count >= sizeof(word);
       bytes += sizeof(word), byte_count -= sizeof(word)) {
    std::memcpy(&word, bytes, sizeof(word));
    crc = _mm_crc32_u64(crc, word);
  }
  for (; byte_count > 0; --byte_count)
    crc = _mm_crc32_u8(static_cast<std::uint32_t>(crc), static_cast<std::uint8_t>(*bytes++));
  return ~static_cast<std::uint32_t>(crc);
}

}  // namespace

namespace rocksdb::crc32c {

// NOLINTNEXTLINE(readability-identifier-naming): RocksDB's name.
[[gnu::visibility("default")]] std::uint32_t Extend(std::uint32_t initial_crc, const char* bytes,
                                                    std::size_t byte_count) {
  static const auto extend =
      __builtin_cpu_supports("sse4.2")
          ? extend_in_hardware
          : reinterpret_cast<decltype(&Extend)>(::dlsym(RTLD_NEXT, "_ZN7rocksdb6crc32c6ExtendEjPKcm"));
  return extend(initial_crc, bytes, byte_count);
}

}  // namespace rocksdb::crc32c

#endif
