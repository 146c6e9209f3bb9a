// Splits a fuzzer's input into values. Past the end of the input, every byte reads as 0.
// LLVM's FuzzedDataProvider ships only with clang, and the GCC build compiles the targets too.
#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <span>

namespace seqlink::test {

class InputReader {
 public:
  InputReader(const std::uint8_t* data, std::size_t size) : input_(std::as_bytes(std::span(data, size))) {}

  [[nodiscard]] bool is_empty() const { return input_.empty(); }

  std::span<const std::byte> read_bytes(std::size_t max_size) {
    const auto bytes = input_.first(std::min(max_size, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    std::ranges::copy(read_bytes(sizeof(value)), std::as_writable_bytes(std::span(&value, 1)).begin());
    return value;
  }

  // Precondition: 1 <= count <= 256.
  std::size_t read_index(std::size_t count) { return read_integer<std::uint8_t>() % count; }
  bool read_bool() { return read_index(2) == 1; }

  template <typename T>
  T choose_from(std::initializer_list<T> values) {
    return values.begin()[read_index(values.size())];
  }

 private:
  std::span<const std::byte> input_;
};

}  // namespace seqlink::test
