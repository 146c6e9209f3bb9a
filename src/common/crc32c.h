// CRC32C by ISA-L, which a user of this header links.
#pragma once

#include <isa-l/crc.h>

#include <cstdint>
#include <span>

namespace seqlink {

#ifdef __x86_64__
[[gnu::target("avx"), gnu::noinline]] inline void zero_upper_vector_halves() { __builtin_ia32_vzeroupper(); }
#endif

// Continues `state`, which is inverted neither before nor after. Precondition: bytes.size() <= INT_MAX.
[[nodiscard]] inline std::uint32_t extend_crc32c(std::uint32_t state, std::span<const std::byte> bytes) {
  state = crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data())),
                      static_cast<int>(bytes.size()), state);
#ifdef __x86_64__
  // ISA-L 2.30 returns from its AVX-512 code without this. Until then, each change between SSE and AVX
  // instructions takes longer than the CRC of 4 KiB. See journal/datapath-tuning.md.
  if (__builtin_cpu_supports("avx")) zero_upper_vector_halves();
#endif
  return state;
}

}  // namespace seqlink
