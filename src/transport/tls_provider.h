// The OpenSSL library context in which handshakes run.
//
// OpenSSL 3.0 searches every key type and decoder for each certificate that it receives, and looks up its
// algorithms by name again for each derived key. This context has one provider, which offers only the
// default provider's algorithms that a handshake needs, and a TLS 1.3 key schedule that does no lookups.
// Certificates may have ECDSA, Ed25519 or RSA keys. journal/handshake-cost.md has the gains.
#pragma once

#include <openssl/types.h>

namespace seqlink::transport {

// Thread-safe. The context lasts as long as the process.
[[nodiscard]] OSSL_LIB_CTX* get_tls_library_context();

}  // namespace seqlink::transport
