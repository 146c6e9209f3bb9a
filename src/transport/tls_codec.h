// The presentation language of TLS (RFC 8446, section 3), and the failures of a handshake.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "seqlink/error.h"
#include "wire/frames.h"

namespace seqlink::transport {

// Section 6.
enum class TlsAlert : std::uint8_t {
  none = 0,  // No alert is sent. On the wire, this is close_notify.
  unexpected_message = 10,
  bad_record_mac = 20,
  record_overflow = 22,
  handshake_failure = 40,
  bad_certificate = 42,
  unsupported_certificate = 43,
  certificate_expired = 45,
  certificate_unknown = 46,
  illegal_parameter = 47,
  unknown_ca = 48,
  decode_error = 50,
  decrypt_error = 51,
  protocol_version = 70,
  internal_error = 80,
  missing_extension = 109,
  unsupported_extension = 110,
  certificate_required = 116,
  no_application_protocol = 120,
};

struct TlsFailure {
  TlsAlert alert;  // For the peer.
  Error error;
};

template <typename T>
using TlsExpected = tl::expected<T, TlsFailure>;

[[nodiscard]] inline tl::unexpected<TlsFailure> make_tls_failure(TlsAlert alert, std::string_view cause) {
  return tl::unexpected(
      TlsFailure{alert, {ErrorCode::protocol_error, "TLS handshake: " + std::string(cause)}});
}

[[nodiscard]] inline wire::Bytes get_text_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

[[nodiscard]] inline std::string_view get_bytes_text(wire::Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

[[nodiscard]] inline bool are_bytes_equal(wire::Bytes left, wire::Bytes right) {
  return get_bytes_text(left) == get_bytes_text(right);
}

// Accepts any bytes. A read beyond the end fails the reader, after which every read returns 0 or no bytes.
class TlsReader {
 public:
  explicit TlsReader(wire::Bytes input) : input_(input) {}

  [[nodiscard]] wire::Bytes get_unread_bytes() const { return input_; }
  [[nodiscard]] bool has_unread_bytes() const { return !input_.empty(); }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // Whether the reads have consumed exactly the input.
  [[nodiscard]] bool is_complete() const { return input_.empty() && !has_failed_; }

  void set_failed() {
    has_failed_ = true;
    input_ = {};
  }

  wire::Bytes read_bytes(std::size_t size) {
    if (size > input_.size()) set_failed();
    const wire::Bytes bytes = input_.first(std::min(size, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  // Big-endian, of `width` bytes.
  std::size_t read_integer(std::size_t width) {
    std::size_t value = 0;
    for (const std::byte byte : read_bytes(width)) value = value << 8U | std::to_integer<std::size_t>(byte);
    return value;
  }

  // The bytes that follow a size of `width` bytes.
  wire::Bytes read_vector(std::size_t width) { return read_bytes(read_integer(width)); }

 private:
  wire::Bytes input_;
  bool has_failed_ = false;
};

// Appends to `output`.
class TlsWriter {
 public:
  explicit TlsWriter(std::vector<std::byte>& output) : output_(output) {}

  void write_bytes(wire::Bytes bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

  void write_integer(std::size_t width, std::size_t value) {
    output_.resize(output_.size() + width);
    store_integer(output_.size() - width, width, value);
  }

  void write_vector(std::size_t width, wire::Bytes bytes) {
    write_integer(width, bytes.size());
    write_bytes(bytes);
  }

  // A vector of what `write_content` writes.
  void write_nested_vector(std::size_t width, const auto& write_content) {
    const std::size_t offset = output_.size();
    write_integer(width, 0);
    write_content();
    store_integer(offset, width, output_.size() - offset - width);
  }

 private:
  void store_integer(std::size_t offset, std::size_t width, std::size_t value) {
    for (; width > 0; --width, value >>= 8U) output_[offset + width - 1] = static_cast<std::byte>(value);
    SEQLINK_ASSERT(value == 0, "excess {}", value);
  }

  std::vector<std::byte>& output_;
};

// Whether a list of 16-bit codes contains `code`.
[[nodiscard]] inline bool contains_tls_code(wire::Bytes list, std::uint16_t code) {
  for (TlsReader reader(list); reader.has_unread_bytes();) {
    if (reader.read_integer(2) == code) return true;
  }
  return false;
}

}  // namespace seqlink::transport
