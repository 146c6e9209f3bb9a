#include "transport/tls.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "common/result.h"

namespace seqlink::transport {
namespace {

// `protocols` is the ALPN list of a refused dialer, or empty if the peer has refused this process.
std::string describe_version_mismatch(std::string_view protocols) {
  if (!protocols.empty() && !protocols.substr(1).starts_with("seqlink"))
    return "the peer offers no seqlink protocol";
  // Every later release negotiates inside version 2, so only version 1 refuses it.
  const std::string_view version = protocols.empty() ? "1" : protocols.substr(protocols.rfind('/') + 1);
  return fmt::format("the peer uses wire version {:.8}, and this process uses wire version {}", version,
                     kWireVersion);
}

}  // namespace

bool TlsHandshake::create_connection() {
  SSL* ssl = connection_.emplace(context_->get_ssl_context()).get_ssl();
  if (ssl == nullptr || SSL_set_app_data(ssl, &refused_protocols_) != 1) return false;
  if (is_dialer()) {
    SSL_set_connect_state(ssl);
  } else {
    SSL_set_accept_state(ssl);
    // RFC 8446, D.4: a ClientHello with a session ID must get a change_cipher_spec.
    SSL_set_options(ssl, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  }
  return true;
}

Result<std::optional<TlsResult>> TlsHandshake::process_input(std::vector<std::byte>& input,
                                                             std::vector<std::byte>& output) {
  const OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  ERR_clear_error();
  errno = 0;
  auto result = run_step(input, output);
  if (result) return result;
  if (OpenSslScope::is_cleanup_waiting()) return tl::unexpected(OpenSslScope::error());
  // OpenSSL may blame the peer's certificate or name for a failed allocation.
  if (errno == ENOMEM) return make_error(ErrorCode::resource_exhausted, "TLS handshake: out of memory");
  return result;
}

Result<std::optional<TlsResult>> TlsHandshake::run_step(std::vector<std::byte>& input,
                                                        std::vector<std::byte>& output) {
  if (!connection_ && !create_connection())
    return make_error(ErrorCode::io_error, "start a TLS handshake: " + take_openssl_error());
  if (!connection_->advance_handshake(input, output)) return tl::unexpected(describe_failure());
  return SSL_is_init_finished(connection_->get_ssl()) == 1 ? export_result() : std::nullopt;
}

Error TlsHandshake::describe_failure() const {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string description = take_openssl_error();
  if (!refused_protocols_.empty() || reason == SSL_AD_REASON_OFFSET + SSL_AD_NO_APPLICATION_PROTOCOL)
    return {ErrorCode::protocol_error, describe_version_mismatch(refused_protocols_)};
  const long verify_result = SSL_get_verify_result(connection_->get_ssl());
  // The second value means that no certificate has been verified.
  if (verify_result == X509_V_OK || verify_result == X509_V_ERR_UNSPECIFIED)
    return {ErrorCode::protocol_error, "TLS handshake: " + description};
  return {ErrorCode::permission_denied,
          fmt::format(
              "the peer's certificate was refused: {}{}", X509_verify_cert_error_string(verify_result),
              is_foreign_authority_error(verify_result) ? " (the peer may belong to another cluster)" : "")};
}

Result<std::optional<TlsResult>> TlsHandshake::export_result() const {
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(connection_->get_ssl(), &protocol, &protocol_size);
  const std::string_view protocol_name(reinterpret_cast<const char*>(protocol), protocol_size);
  if (!context_->is_offered_protocol(protocol_name))
    return make_error(ErrorCode::protocol_error, "the peer uses no seqlink protocol");
  if (!connection_->has_sent_signature()) {
    // libssl takes a failed allocation in its choice of a signature scheme for a mismatch, and clears errno.
    return make_error(ErrorCode::protocol_error,
                      "the peer did not request a certificate of this key type, or an allocation failed");
  }

  auto peer_chain = connection_->describe_verified_chain();
  SEQLINK_RETURN_IF_ERROR(peer_chain);
  std::vector<std::size_t> authority_indexes;
  for (std::size_t index = 0; index < peer_chain->size(); ++index) {
    if (std::ranges::count(context_->get_authorities(), (*peer_chain)[index]) != 0)
      authority_indexes.push_back(index);
  }
  const std::string& name = peer_chain->front().name;
  SEQLINK_RETURN_IF_ERROR(validate_name(name));
  if (is_dialer() && name != expected_name_) {
    return make_error(
        ErrorCode::not_found,
        fmt::format("the peer's certificate is for the name {}, expected {}", name, expected_name_));
  }

  struct {
    ConnectionSecrets connection_secrets;
    SecretChain::Seed dialer_seed;
    SecretChain::Seed acceptor_seed;
  } material{};
  static_assert(sizeof(material) == 224);
  constexpr std::string_view kLabel = "EXPERIMENTAL seqlink2 keys";
  if (SSL_export_keying_material(connection_->get_ssl(), reinterpret_cast<unsigned char*>(&material),
                                 sizeof(material), kLabel.data(), kLabel.size(), nullptr, 0, 0) != 1) {
    return make_error(ErrorCode::io_error, "export TLS keys: " + take_openssl_error());
  }
  return TlsResult{.peer_chain = std::move(*peer_chain),
                   .authority_indexes = std::move(authority_indexes),
                   .security = protocol_name == kCrcProtocol ? Security::crc : Security::encrypted,
                   .connection_secrets = material.connection_secrets,
                   .dial_seed = is_dialer() ? material.dialer_seed : material.acceptor_seed,
                   .accept_seed = is_dialer() ? material.acceptor_seed : material.dialer_seed};
}

}  // namespace seqlink::transport
