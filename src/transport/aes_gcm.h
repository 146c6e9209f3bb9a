// AES-128-GCM, with one key for one direction of a connection. Not thread-safe.
//
// The expanded key is a member, so that it shares its connection's pages. See journal/cache-misses.md.
#pragma once

#include <array>
#include <bit>

#include "transport/openssl.h"
#include "wire/frames.h"

namespace seqlink::transport {

class AesGcm {
 public:
  using Key = std::array<unsigned char, 16>;
  using Nonce = std::array<unsigned char, 12>;
  using Tag = std::array<unsigned char, 16>;

  struct Part {
    wire::Bytes input;
    std::byte* output = nullptr;  // Equal to input.data(), or without overlap.
  };
  using Parts = std::span<const Part>;

  // Both produce the same bytes.
  enum class Library { openssl, ipsec_mb };

  // IPsec-MB needs an x86-64 processor with AES-NI, whose AVX2 the kernel has enabled.
  [[nodiscard]] static Library get_fastest_library();

  // Precondition: `library` is openssl or get_fastest_library().
  explicit AesGcm(const Key& key, Library library = get_fastest_library()) {
    library == Library::openssl ? create_context(key) : expand_key(key);
  }

  // The message is the concatenation of `parts`.
  [[nodiscard]] Tag encrypt_parts(const Nonce& nonce, wire::Bytes associated_data, Parts parts) {
    return context_ ? encrypt_with_openssl(nonce, associated_data, parts)
                    : transform_with_ipsec_mb(true, nonce, associated_data, parts);
  }

  // Returns false if `tag` does not match. The output is then undefined.
  [[nodiscard]] bool decrypt_parts(const Nonce& nonce, wire::Bytes associated_data, Parts parts, Tag tag) {
    return context_ ? decrypt_with_openssl(nonce, associated_data, parts, tag)
                    : are_tags_equal(transform_with_ipsec_mb(false, nonce, associated_data, parts), tag);
  }

  // These two work in place.
  [[nodiscard]] Tag encrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes) {
    return encrypt_parts(nonce, associated_data, std::array{Part{bytes, bytes.data()}});
  }
  [[nodiscard]] bool decrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes,
                                   Tag tag) {
    return decrypt_parts(nonce, associated_data, std::array{Part{bytes, bytes.data()}}, tag);
  }

 private:
  struct alignas(64) ExpandedKey : std::array<std::byte, 1024> {
    ~ExpandedKey() { ::explicit_bzero(data(), size()); }
  };

  // In constant time. CRYPTO_memcmp would be the only page of libcrypto that a message touches.
  [[nodiscard]] static bool are_tags_equal(Tag left, Tag right) {
    using Words = std::array<std::uint64_t, 2>;
    const auto left_words = std::bit_cast<Words>(left);
    const auto right_words = std::bit_cast<Words>(right);
    // `volatile` keeps the compiler from comparing one word at a time.
    const volatile std::uint64_t difference =
        (left_words[0] ^ right_words[0]) | (left_words[1] ^ right_words[1]);
    return difference == 0;
  }

  // aes_gcm_openssl.cc
  void create_context(const Key& key);
  [[nodiscard]] Tag encrypt_with_openssl(const Nonce& nonce, wire::Bytes associated_data, Parts parts) const;
  [[nodiscard]] bool decrypt_with_openssl(const Nonce& nonce, wire::Bytes associated_data, Parts parts,
                                          Tag tag) const;

  // aes_gcm_ipsec_mb.cc
  void expand_key(const Key& key);
  [[nodiscard]] Tag transform_with_ipsec_mb(bool is_encrypting, const Nonce& nonce,
                                            wire::Bytes associated_data, Parts parts) const;

  OpenSslPointer<EVP_CIPHER_CTX> context_;  // Null with IPsec-MB.
  ExpandedKey expanded_key_{};              // Unused with OpenSSL.
};

}  // namespace seqlink::transport
