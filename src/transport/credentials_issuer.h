// issue_credentials for many names. It parses the authority once, which costs more than a certificate.
#pragma once

#include <functional>

#include "seqlink/credentials.h"

namespace seqlink::transport {

// Safe from any thread.
using CredentialsIssuer =
    std::function<Result<Credentials>(std::string_view name, CertificateValidity validity)>;

// Errors: invalid_argument (the certificate or the key is invalid, or the authority has expired). The message
// for an expired one ends with `remedy`.
[[nodiscard]] Result<CredentialsIssuer> create_credentials_issuer(const CertificateAuthority& authority,
                                                                  std::string_view remedy);

}  // namespace seqlink::transport
