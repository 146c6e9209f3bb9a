// TLS credentials: one certificate authority for each cluster, one certificate for each name.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/error.h"

namespace seqlink {

struct CertificateAuthority {
  std::string certificate_pem;
  std::string private_key_pem;
};

// What one process needs. The certificate's common name is the process's name.
struct Credentials {
  std::string ca_certificate_pem;  // One certificate, or several while the authority is being replaced.
  std::string certificate_pem;     // May be followed by intermediate certificates.
  std::string private_key_pem;     // ECDSA (P-256, P-384 or P-521), Ed25519, or RSA of at least 2,048 bits.
};

struct CertificateInfo {
  std::string name;  // The common name.
  // SHA-256 of the SubjectPublicKeyInfo, as 64 lower-case hexadecimal digits. Revocation uses it, because the
  // holder of a certificate can change its ECDSA signature, and so the hash of the whole certificate.
  std::string key_fingerprint;
  std::chrono::sys_seconds expires_at;

  friend bool operator==(const CertificateInfo&, const CertificateInfo&) = default;
};

// Offsets from the current wall-clock time. The default start tolerates clocks that run behind.
struct CertificateValidity {
  std::chrono::seconds not_before = -std::chrono::days(7);
  std::chrono::seconds not_after = std::chrono::days(3650);
};

[[nodiscard]] Result<CertificateAuthority> create_certificate_authority(std::string_view cluster_name,
                                                                        CertificateValidity validity = {});
// Errors: invalid_argument (`name` or `authority` is invalid, or the authority has expired).
[[nodiscard]] Result<Credentials> issue_credentials(const CertificateAuthority& authority,
                                                    std::string_view name, CertificateValidity validity = {});

// One entry for each certificate in `pem`. Errors: invalid_argument if there is none.
[[nodiscard]] Result<std::vector<CertificateInfo>> describe_certificates(std::string_view pem);

// A credentials directory holds ca.crt and, for each name, NAME.crt and NAME.key. The directory that
// issues certificates also holds ca.key. The save functions create it, and give new keys the mode 0600.
[[nodiscard]] Result<void> save_certificate_authority(const std::filesystem::path& directory,
                                                      const CertificateAuthority& authority);
[[nodiscard]] Result<CertificateAuthority> load_certificate_authority(const std::filesystem::path& directory);
[[nodiscard]] Result<void> save_credentials(const std::filesystem::path& directory, std::string_view name,
                                            const Credentials& credentials);
[[nodiscard]] Result<Credentials> load_credentials(const std::filesystem::path& directory,
                                                   std::string_view name);

}  // namespace seqlink
