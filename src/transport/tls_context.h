// A process's validated credentials and TLS settings. Immutable, so any thread may use it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "seqlink/config.h"
#include "transport/certificate_verifier.h"

namespace seqlink::transport {

// The ALPN names carry the wire version.
inline constexpr int kWireVersion = 2;
inline constexpr std::string_view kEncryptedProtocol = "seqlink/2";
inline constexpr std::string_view kCrcProtocol = "seqlink-crc/2";
// A dialer that is no client offers this prefix and its name. The entry is never selected, and proves
// nothing: it only orders the acceptor's work.
inline constexpr std::string_view kServerMarker = "seqlink-server/";
// Every dialer offers one of these, likewise. Release 0.4.0 offers neither, and cannot read a retry delay.
inline constexpr std::string_view kDaemonMarker = "seqlink-role/daemon";
inline constexpr std::string_view kOtherRoleMarker = "seqlink-role/other";

class TlsContext {
 public:
  // Fails with invalid_argument, naming the cause, unless peers would accept the certificate for `name` as a
  // dialer and, unless `is_client`, as an acceptor. The validity period is left to them, because the local
  // clock may be wrong.
  [[nodiscard]] static Result<std::shared_ptr<const TlsContext>> create(std::string_view name,
                                                                        const Credentials& credentials,
                                                                        Security security,
                                                                        bool is_client = false);

  // The ALPN list of a dial.
  [[nodiscard]] const std::vector<std::string>& get_offered_protocols() const { return offered_protocols_; }
  // The best of `protocols` that this process allows, as a view of a constant. Empty if there is none.
  [[nodiscard]] std::string_view select_protocol(std::span<const std::string_view> protocols) const;

  [[nodiscard]] const SignatureKey& get_private_key() const { return *private_key_; }
  [[nodiscard]] const CertificateVerifier& get_verifier() const { return verifier_; }
  // The same as get_own_chain, in DER.
  [[nodiscard]] const std::vector<std::vector<std::byte>>& get_encoded_chain() const {
    return encoded_chain_;
  }
  // The process's certificate, then its intermediates.
  [[nodiscard]] const std::vector<CertificateInfo>& get_own_chain() const { return own_chain_; }
  [[nodiscard]] const std::vector<CertificateInfo>& get_authorities() const { return authorities_; }
  // From the process's certificate to the authority that it rests on.
  [[nodiscard]] const std::vector<CertificateInfo>& get_verified_chain() const {
    return verifier_.get_verified_chain();
  }

 private:
  [[nodiscard]] Result<void> load_certificates(std::string_view name, const Credentials& credentials,
                                               bool is_client);

  Security security_ = Security::encrypted;
  std::vector<std::string> offered_protocols_;
  std::optional<SignatureKey> private_key_;
  CertificateVerifier verifier_;
  std::vector<std::vector<std::byte>> encoded_chain_;
  std::vector<CertificateInfo> own_chain_;
  std::vector<CertificateInfo> authorities_;
};

}  // namespace seqlink::transport
