// The two algorithms that resumptions and records take from OpenSSL. Safe from any thread.
//
// A global's destructor may still reconnect and send after OpenSSL's cleanup, when no algorithm can be looked
// up by name. So both are looked up once, and never freed. That takes OpenSSL 3's own interfaces, which
// this file keeps out of the handshake. See journal/return-to-libssl.md.
#pragma once

#include "transport/openssl.h"

namespace seqlink::transport {

// Returns false if OpenSSL lacks one of them. The two functions below assert that it has them.
[[nodiscard]] bool load_record_algorithms();

// HKDF-Expand (RFC 5869) with SHA-256. Waits for memory if an allocation fails.
void compute_hkdf_expand(std::span<const std::byte> key, std::span<const std::byte> info,
                         std::span<std::byte> output);

[[nodiscard]] const EVP_CIPHER* get_aes_gcm_cipher();

}  // namespace seqlink::transport
