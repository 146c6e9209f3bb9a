// A process's validated credentials and TLS settings. Immutable, so any thread may use it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "seqlink/config.h"
#include "transport/openssl.h"

namespace seqlink::transport {

// The ALPN names carry the wire version.
inline constexpr int kWireVersion = 2;
inline constexpr std::string_view kEncryptedProtocol = "seqlink/2";
inline constexpr std::string_view kCrcProtocol = "seqlink-crc/2";
// A dialer that is no client offers this prefix and its name. The entry is never selected, and proves
// nothing: it only orders the acceptor's work.
inline constexpr std::string_view kServerMarker = "seqlink-server/";
// Every dialer offers one of these, likewise. Release 0.5.1 sends a retry delay only to such a dialer.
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

  [[nodiscard]] SSL_CTX* get_ssl_context() const { return context_.get(); }
  [[nodiscard]] bool is_offered_protocol(std::string_view name) const;
  // The process's certificate, then its intermediates.
  [[nodiscard]] const std::vector<CertificateInfo>& get_own_chain() const { return own_chain_; }
  [[nodiscard]] const std::vector<CertificateInfo>& get_authorities() const { return authorities_; }
  // From the process's certificate to the authority that it rests on.
  [[nodiscard]] const std::vector<CertificateInfo>& get_verified_chain() const { return verified_chain_; }

 private:
  static int select_protocol(SSL* ssl, const unsigned char** selected, unsigned char* selected_size,
                             const unsigned char* offered, unsigned offered_size, void* argument);
  [[nodiscard]] Result<void> load_certificates(std::string_view name, const Credentials& credentials,
                                               bool is_client);

  OpenSslPointer<SSL_CTX> context_;
  std::string protocols_;  // The ALPN list, most preferred first.
  std::vector<CertificateInfo> own_chain_;
  std::vector<CertificateInfo> authorities_;
  std::vector<CertificateInfo> verified_chain_;
};

}  // namespace seqlink::transport
