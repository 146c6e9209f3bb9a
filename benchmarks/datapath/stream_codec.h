// The byte stream of the bare TCP back end. A message is a prefix, the payload and an AES-128-GCM tag. The
// cipher takes one call for a whole message, which it decrypts in place. On the parts of a larger one, it
// works incrementally and out of place. So no payload byte is copied outside it. Not thread-safe.
#pragma once

#include <intel-ipsec-mb.h>

#include <utility>

#include "payloads.h"

namespace seqlink::datapath {

struct MessagePrefix {
  Header header;
  std::uint64_t payload_size = 0;
};

using AuthenticationTag = std::array<std::uint8_t, 16>;

// One direction of a connection. Its key is a constant, because only the cost matters.
class StreamCipher {
 public:
  enum class Mode { copy, encrypt, decrypt };

  explicit StreamCipher(Mode mode);

  // `output` is input.data(), or has no overlap with `input`.
  [[nodiscard]] AuthenticationTag transform_message(const MessagePrefix& prefix, Bytes input,
                                                    std::byte* output);

  void begin_message(const MessagePrefix& prefix);
  void transform_bytes(Bytes input, std::byte* output);
  [[nodiscard]] AuthenticationTag finish_message();

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data context_{};
  Mode mode_;
};

// A buffer that neither shrinks nor initializes the bytes that it reuses.
class ByteBuffer {
 public:
  // Returns the address of the added bytes.
  [[nodiscard]] std::byte* extend_by(std::size_t count) {
    if (storage_.size() < size_ + count) storage_.resize(size_ + count);
    return storage_.data() + std::exchange(size_, size_ + count);
  }
  [[nodiscard]] Bytes get_bytes() const { return {storage_.data(), size_}; }

 private:
  friend class ByteBufferPool;

  std::vector<std::byte> storage_;
  std::size_t size_ = 0;
};

// Reuses the most recently released storage, which is still in the cache.
class ByteBufferPool {
 public:
  // Gives `buffer` storage if it has none, and returns it.
  ByteBuffer& acquire_buffer(ByteBuffer& buffer) {
    if (buffer.storage_.empty() && !free_storage_.empty()) {
      buffer.storage_ = std::move(free_storage_.back());
      free_storage_.pop_back();
    }
    return buffer;
  }
  void release_buffer(ByteBuffer& buffer) { free_storage_.push_back(std::exchange(buffer, {}).storage_); }

 private:
  std::vector<std::vector<std::byte>> free_storage_;
};

class StreamEncoder {
 public:
  explicit StreamEncoder(bool is_encrypted)
      : cipher_(is_encrypted ? StreamCipher::Mode::encrypt : StreamCipher::Mode::copy) {}

  // Appends up to `max_bytes` of `payload` to `output`. Until it returns true, the next call must be for the
  // same message.
  bool encode_part(const Header& header, Bytes payload, std::size_t max_bytes, ByteBuffer& output);

 private:
  StreamCipher cipher_;
  std::size_t offset_ = 0;
};

class StreamDecoder {
 public:
  explicit StreamDecoder(bool is_encrypted)
      : cipher_(is_encrypted ? StreamCipher::Mode::decrypt : StreamCipher::Mode::copy) {}

  // If `input` begins with a whole message, consumes it, and sets `payload` to its bytes within `input`.
  // Returns its header, and otherwise null.
  [[nodiscard]] const Header* decode_in_place(std::span<std::byte>& input, Bytes& payload);
  // Consumes `input` up to the end of a message, and appends that message's bytes to `payload`. Returns its
  // header once it is complete, and otherwise null.
  [[nodiscard]] const Header* decode_part(std::span<std::byte>& input, ByteBuffer& payload);

 private:
  StreamCipher cipher_;
  MessagePrefix prefix_;
  AuthenticationTag tag_{};
  std::size_t prefix_offset_ = 0;
  std::size_t tag_offset_ = 0;
};

}  // namespace seqlink::datapath
