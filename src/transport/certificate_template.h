// Verifies the certificates that were issued like the one of this process, at the cost of one signature.
// Immutable, so any thread may use it. The caller holds an OpenSslScope.
//
// It interprets no extension, and refuses nothing: OpenSSL decides on each chain that does not match. OpenSSL
// has accepted the chain of this process, apart from its validity period. A matching chain has the same
// bytes, except for these fields of its first certificate. So OpenSSL would accept it too, with the same
// issuers:
//
// - The key is another point on P-256, so it is as strong.
// - The signature is verified with the same issuer's key.
// - The validity periods of the certificate and of all its issuers include the present.
// - The common name matters to name constraints, so no issuer may have any. It matters to the search for
//   issuers if the subject equals that of an issuer, so such a name does not match.
// - The serial number and the subject key identifier matter only in that same case.
#pragma once

#include "transport/openssl.h"
#include "transport/p256_key.h"

namespace seqlink::transport {

class CertificateTemplate {
 public:
  struct Match {
    CertificateInfo certificate;
    P256Key key;
  };

  // `certificates` are those that this process sends, in DER, and `verified_chain` is OpenSSL's result for
  // them. Returns nothing unless the first has a P-256 key and a signature by P-256 with SHA-256.
  [[nodiscard]] static std::optional<CertificateTemplate> create(
      std::vector<std::vector<std::byte>> certificates, const STACK_OF(X509) * verified_chain);

  // Accepts any bytes. Precondition: `certificates` is not empty.
  [[nodiscard]] std::optional<Match> match_chain(std::span<const wire::Bytes> certificates,
                                                 std::chrono::sys_seconds now) const;

 private:
  explicit CertificateTemplate(P256Key issuer_key) : issuer_key_(std::move(issuer_key)) {}

  [[nodiscard]] bool add_issuer(const X509* issuer);
  [[nodiscard]] bool is_issuer_name(std::string_view name) const;

  P256Key issuer_key_;
  std::vector<std::vector<std::byte>> certificates_;
  std::vector<std::string> issuer_names_;  // The last attribute of each subject, in canonical form.
  // The period in which all issuers are valid.
  std::chrono::sys_seconds issuers_start_ = std::chrono::sys_seconds::min();
  std::chrono::sys_seconds issuers_end_ = std::chrono::sys_seconds::max();
};

}  // namespace seqlink::transport
