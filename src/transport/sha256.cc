// The successor of these functions, EVP_MD_CTX, allocates for each hash. See journal/own-tls-handshake.md.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "transport/sha256.h"

namespace seqlink::transport {

Sha256::Sha256() { SHA256_Init(&state_); }

void Sha256::add_bytes(wire::Bytes bytes) { SHA256_Update(&state_, bytes.data(), bytes.size()); }

Sha256Digest Sha256::compute_digest() const {
  SHA256_CTX state = state_;
  Sha256Digest digest{};
  SHA256_Final(digest.data(), &state);
  return digest;
}

Sha256Digest compute_sha256(wire::Bytes bytes) {
  Sha256 hash;
  hash.add_bytes(bytes);
  return hash.compute_digest();
}

Secret compute_hmac(const Secret& key, std::initializer_list<wire::Bytes> parts) {
  SHA256_CTX state;
  std::array<unsigned char, SHA256_CBLOCK> padded_key{};
  Secret result{};
  const auto hash_with_key = [&](unsigned char pad, std::initializer_list<wire::Bytes> inputs) {
    padded_key.fill(pad);
    for (std::size_t index = 0; index < key.size(); ++index) padded_key[index] ^= key[index];
    SHA256_Init(&state);
    SHA256_Update(&state, padded_key.data(), padded_key.size());
    for (const wire::Bytes input : inputs) SHA256_Update(&state, input.data(), input.size());
    SHA256_Final(result.data(), &state);
  };
  hash_with_key(0x36, parts);
  hash_with_key(0x5c, {get_object_bytes(result)});
  ::explicit_bzero(&state, sizeof(state));
  ::explicit_bzero(padded_key.data(), padded_key.size());
  return result;
}

}  // namespace seqlink::transport
