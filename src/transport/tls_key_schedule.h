// The key schedule of TLS 1.3 with SHA-256 and without a pre-shared key (RFC 8446, section 7).
#pragma once

#include "transport/sha256.h"

namespace seqlink::transport {

// HKDF-Expand-Label. Precondition: `label` and `context` have at most 32 bytes each.
void expand_tls_label(const Secret& secret, std::string_view label, wire::Bytes context,
                      wire::MutableBytes output);

// Derive-Secret.
[[nodiscard]] Secret derive_tls_secret(const Secret& secret, std::string_view label,
                                       const Sha256Digest& transcript_hash);

[[nodiscard]] Secret derive_handshake_secret(const Secret& shared_secret);
[[nodiscard]] Secret derive_master_secret(const Secret& handshake_secret);

// The body of a Finished message (section 4.4.4).
[[nodiscard]] Secret compute_verify_data(const Secret& traffic_secret, const Sha256Digest& transcript_hash);

// TLS-Exporter without a context (section 7.5).
void export_keying_material(const Secret& exporter_secret, std::string_view label, wire::MutableBytes output);

}  // namespace seqlink::transport
