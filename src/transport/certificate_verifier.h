// Validates certificate chains against the authorities of this process, with OpenSSL's X509_verify_cert.
// Any thread may call verify_peer_chain, once the setup has ended. The caller holds an OpenSslScope.
#pragma once

#include "transport/certificate_template.h"
#include "transport/tls_signatures.h"

namespace seqlink::transport {

inline constexpr int kMinSecurityBits = 112;  // RSA-2048, and no SHA-1.

enum class TlsRole { dialer, acceptor };

struct VerifiedPeer {
  std::vector<CertificateInfo> chain;  // From the peer's certificate to its authority.
  SignatureKey key;
};

class CertificateVerifier {
 public:
  // The setup: these two, in this order. They fail with invalid_argument.
  [[nodiscard]] Result<void> set_authorities(std::span<const OpenSslPointer<X509>> authorities);
  // Checks that peers would accept `certificates` from a dialer and, unless `is_client`, from an acceptor. It
  // ignores the validity periods.
  [[nodiscard]] Result<void> set_own_chain(std::span<const OpenSslPointer<X509>> certificates,
                                           bool is_client);

  // From the certificate of this process to the authority that it rests on.
  [[nodiscard]] const std::vector<CertificateInfo>& get_verified_chain() const { return verified_chain_; }

  // `certificates` are in DER, the peer's own first. Accepts any bytes. Precondition: there is at least one.
  // Errors: permission_denied, or protocol_error for one that cannot be decoded.
  [[nodiscard]] TlsExpected<VerifiedPeer> verify_peer_chain(std::span<const wire::Bytes> certificates,
                                                            TlsRole peer_role,
                                                            std::chrono::sys_seconds now) const;

 private:
  OpenSslPointer<X509_STORE> store_;
  std::vector<CertificateInfo> verified_chain_;
  std::optional<CertificateTemplate> template_;
  bool is_template_valid_for_acceptors_ = false;
};

}  // namespace seqlink::transport
