// The key derivation of TLS 1.3 (RFC 8446, section 7.1) for SHA-256, as an OpenSSL provider algorithm.
// It gives the same output as the default provider's TLS13-KDF, but reuses one HMAC context for each thread.
#pragma once

#include <openssl/core.h>

namespace seqlink::transport {

[[nodiscard]] OSSL_ALGORITHM get_tls_key_schedule_algorithm();

}  // namespace seqlink::transport
