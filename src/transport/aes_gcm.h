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

  // The fastest implementation that this processor can run. All of them produce the same bytes.
  [[nodiscard]] static std::unique_ptr<AesGcm> create(const Key& key);
  [[nodiscard]] static std::unique_ptr<AesGcm> create_with_openssl(const Key& key);
  // Returns null unless this is an x86-64 processor with AES-NI, and the kernel has enabled its AVX2.
  [[nodiscard]] static std::unique_ptr<AesGcm> create_with_ipsec_mb(const Key& key);

  AesGcm() = default;
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;
  // Erases the key.
  virtual ~AesGcm() = default;

  [[nodiscard]] virtual Tag encrypt_bytes(const Nonce& nonce, wire::Bytes associated_data,
                                          wire::MutableBytes bytes) = 0;
  // Returns false if `tag` does not match. The contents of `bytes` are then undefined.
  [[nodiscard]] virtual bool decrypt_bytes(const Nonce& nonce, wire::Bytes associated_data,
                                           wire::MutableBytes bytes, Tag tag) = 0;
};

inline std::unique_ptr<AesGcm> AesGcm::create(const Key& key) {
  auto cipher = create_with_ipsec_mb(key);
  return cipher ? std::move(cipher) : create_with_openssl(key);
}

}  // namespace seqlink::transport
