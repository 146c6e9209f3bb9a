// AES-128-GCM in place, with one key for one direction of a connection. Not thread-safe.
#pragma once

#include <array>
#include <memory>

#include "wire/frames.h"

namespace seqlink::transport {

class AesGcm {
 public:
  using Key = std::array<unsigned char, 16>;
  using Nonce = std::array<unsigned char, 12>;
  using Tag = std::array<unsigned char, 16>;

  explicit AesGcm(const Key& key);
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;
  ~AesGcm();

  [[nodiscard]] Tag encrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes);
  // Returns false if `tag` does not match. The contents of `bytes` are then undefined.
  [[nodiscard]] bool decrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes,
                                   Tag tag);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace seqlink::transport
