// A mutual TLS 1.3 handshake by libssl, used only to prove both names and to agree on secrets. No TLS record
// follows it. Sans-I/O. One thread at a time may use it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "transport/memory_ssl.h"
#include "transport/resumption.h"
#include "transport/tls_context.h"

namespace seqlink::transport {

struct TlsResult {
  std::vector<CertificateInfo> peer_chain;     // Verified; from the peer's certificate to its authority.
  std::vector<std::size_t> authority_indexes;  // The entries of peer_chain that are local authorities.
  Security security = Security::encrypted;
  ConnectionSecrets connection_secrets;
  SecretChain::Seed dial_seed;  // For the later dials of this process.
  SecretChain::Seed accept_seed;
};

class TlsHandshake {
 public:
  // A dialer passes the name that it expects; an acceptor passes an empty name.
  TlsHandshake(std::shared_ptr<const TlsContext> context, std::string expected_name)
      : context_(std::move(context)), expected_name_(std::move(expected_name)) {}
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Removes the handshake's bytes from `input`, and sets `output` to the next flight, or to an alert after an
  // error. Returns nothing if it needs more input.
  // Errors: permission_denied (the peer's certificate), not_found (it has another name), protocol_error,
  // resource_exhausted, shutting_down. No call may follow an error or a result.
  [[nodiscard]] Result<std::optional<TlsResult>> process_input(std::vector<std::byte>& input,
                                                               std::vector<std::byte>& output);

 private:
  [[nodiscard]] bool is_dialer() const { return !expected_name_.empty(); }
  [[nodiscard]] bool create_connection();
  [[nodiscard]] Result<std::optional<TlsResult>> run_step(std::vector<std::byte>& input,
                                                          std::vector<std::byte>& output);
  [[nodiscard]] Error describe_failure() const;
  [[nodiscard]] Result<std::optional<TlsResult>> export_result() const;

  std::shared_ptr<const TlsContext> context_;
  std::string expected_name_;
  std::string refused_protocols_;  // The dialer's ALPN list, if it has no protocol of this process.
  std::optional<MemorySsl> connection_;
};

}  // namespace seqlink::transport
