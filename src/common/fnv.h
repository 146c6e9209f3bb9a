// FNV-1a, which is the same in every release and on every platform. It does not resist chosen inputs.
#pragma once

#include <cstdint>
#include <string_view>

namespace seqlink {

[[nodiscard]] constexpr std::uint64_t hash_fnv1a(std::string_view bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char character : bytes) hash = (hash ^ static_cast<unsigned char>(character)) * 0x100000001b3;
  return hash;
}

}  // namespace seqlink
