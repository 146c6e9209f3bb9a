// TLS credentials: one certificate authority for each cluster, one certificate for each name.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>

#include "seqlink/error.h"

namespace seqlink {

struct CertificateAuthority {
  std::string certificate_pem;
  std::string private_key_pem;
};

// What one process needs. The certificate's common name is the process's name.
struct Credentials {
  std::string ca_certificate_pem;  // One certificate, or several while the authority is being replaced.
  std::string certificate_pem;
  std::string private_key_pem;
};

// Offsets from the current wall-clock time. The default start tolerates clocks that run behind.
struct CertificateValidity {
  std::chrono::seconds not_before = -std::chrono::days(7);
  std::chrono::seconds not_after = std::chrono::days(3650);
};

[[nodiscard]] Result<CertificateAuthority> create_certificate_authority(std::string_view cluster_name,
                                                                        CertificateValidity validity = {});
[[nodiscard]] Result<Credentials> issue_credentials(const CertificateAuthority& authority,
                                                    std::string_view name, CertificateValidity validity = {});

// A credentials directory holds ca.crt and, for each name, NAME.crt and NAME.key. The directory that
// issues certificates also holds ca.key. The save functions create it, and write keys with mode 0600.
[[nodiscard]] Result<void> save_certificate_authority(const std::filesystem::path& directory,
                                                      const CertificateAuthority& authority);
[[nodiscard]] Result<CertificateAuthority> load_certificate_authority(const std::filesystem::path& directory);
[[nodiscard]] Result<void> save_credentials(const std::filesystem::path& directory, std::string_view name,
                                            const Credentials& credentials);
[[nodiscard]] Result<Credentials> load_credentials(const std::filesystem::path& directory,
                                                   std::string_view name);

}  // namespace seqlink
