// The OpenSSL library context in which handshakes and key derivations run.
//
// OpenSSL 3.0 searches every key type and decoder for each certificate that it receives. This context has one
// provider, which offers only the default provider's algorithms that a handshake needs.
// Certificates may have ECDSA, Ed25519 or RSA keys. journal/handshake-cost.md has the gains.
#pragma once

#include <openssl/types.h>

namespace seqlink::transport {

// Thread-safe. The results last as long as the process. All are null if OpenSSL could not be initialized.
[[nodiscard]] OSSL_LIB_CTX* get_tls_library_context();
[[nodiscard]] const EVP_CIPHER* get_aes_gcm_cipher();
[[nodiscard]] const EVP_MD* get_sha256_digest();
// HMAC-SHA-256, for EVP_MAC_CTX_dup. Its copies use no global state, so they need no OpenSslScope.
[[nodiscard]] const EVP_MAC_CTX* get_hmac_template();

}  // namespace seqlink::transport
