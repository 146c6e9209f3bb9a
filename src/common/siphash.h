// SipHash-2-4 (Aumasson and Bernstein, 2012), a keyed hash whose results do not reveal the key.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

namespace seqlink {

// The key and the message are little-endian words.
[[nodiscard]] constexpr std::uint64_t compute_siphash(const std::array<std::uint64_t, 2>& key,
                                                      std::span<const std::uint64_t> message) {
  std::array<std::uint64_t, 4> state{key[0] ^ 0x736f6d6570736575, key[1] ^ 0x646f72616e646f6d,
                                     key[0] ^ 0x6c7967656e657261, key[1] ^ 0x7465646279746573};
  const auto mix_words = [&state](std::size_t sum_index, std::size_t rotated_index, int bit_count) {
    state[sum_index] += state[rotated_index];
    state[rotated_index] = std::rotl(state[rotated_index], bit_count) ^ state[sum_index];
  };
  const auto run_rounds = [&](int round_count) {
    for (int round = 0; round < round_count; ++round) {
      mix_words(0, 1, 13);
      state[0] = std::rotl(state[0], 32);
      mix_words(2, 3, 16);
      mix_words(0, 3, 21);
      mix_words(2, 1, 17);
      state[2] = std::rotl(state[2], 32);
    }
  };
  const auto add_word = [&](std::uint64_t word) {
    state[3] ^= word;
    run_rounds(2);
    state[0] ^= word;
  };
  for (const std::uint64_t word : message) add_word(word);
  add_word(std::uint64_t{message.size_bytes()} << 56);
  state[2] ^= 0xff;
  run_rounds(4);
  return state[0] ^ state[1] ^ state[2] ^ state[3];
}

// The reference implementation's test vector for 8 bytes.
static_assert(compute_siphash({0x0706050403020100, 0x0f0e0d0c0b0a0908},
                              std::array<std::uint64_t, 1>{0x0706050403020100}) == 0x93f5f5799a932462);

}  // namespace seqlink
