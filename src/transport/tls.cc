#include "transport/tls.h"

#include <algorithm>

#include "common/result.h"

namespace seqlink::transport {
namespace {

std::vector<std::byte> take_bio_bytes(BIO* bio) {
  std::vector<std::byte> bytes(BIO_ctrl_pending(bio));
  if (!bytes.empty()) BIO_read(bio, bytes.data(), static_cast<int>(bytes.size()));
  return bytes;
}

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

Result<void> TlsHandshake::create_ssl() {
  ssl_.reset(SSL_new(context_->get_ssl_context()));
  OpenSslPointer<BIO> input(BIO_new(BIO_s_mem()));
  OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  if (!ssl_ || !input || !output || SSL_set_app_data(ssl_.get(), &refused_protocols_) != 1)
    return make_error(ErrorCode::io_error, "start a TLS handshake: " + take_openssl_error());
  SSL_set_bio(ssl_.get(), input.release(), output.release());
  (is_dialer() ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
  return {};
}

Result<std::optional<TlsResult>> TlsHandshake::process_input(std::vector<std::byte>& input,
                                                             std::vector<std::byte>& output) {
  const OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  ERR_clear_error();
  errno = 0;
  if (!ssl_) SEQLINK_RETURN_IF_ERROR(create_ssl());
  if (!input.empty() &&
      BIO_write(SSL_get_rbio(ssl_.get()), input.data(), static_cast<int>(input.size())) <= 0)
    return tl::unexpected(describe_failure());
  const int status = SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get()));
  // Without read-ahead, OpenSSL takes no byte beyond the handshake.
  input = take_bio_bytes(SSL_get_rbio(ssl_.get()));
  output = take_bio_bytes(SSL_get_wbio(ssl_.get()));
  if (status == SSL_ERROR_WANT_READ) return std::nullopt;
  if (status != SSL_ERROR_NONE) return tl::unexpected(describe_failure());
  return export_result();
}

Error TlsHandshake::describe_failure() const {
  if (OpenSslScope::is_cleanup_waiting()) return OpenSslScope::error();
  // OpenSSL may blame the peer's certificate for a failed allocation.
  if (errno == ENOMEM) return {ErrorCode::resource_exhausted, "TLS handshake: out of memory"};
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string description = take_openssl_error();
  if (!refused_protocols_.empty() || reason == SSL_AD_REASON_OFFSET + SSL_AD_NO_APPLICATION_PROTOCOL)
    return {ErrorCode::protocol_error, describe_version_mismatch(refused_protocols_)};
  const long verify_result = SSL_get_verify_result(ssl_.get());
  // The second value means that no certificate has been verified.
  if (verify_result == X509_V_OK || verify_result == X509_V_ERR_UNSPECIFIED)
    return {ErrorCode::protocol_error, "TLS handshake: " + description};
  const bool is_foreign = verify_result == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY ||
                          verify_result == X509_V_ERR_CERT_SIGNATURE_FAILURE;
  return {
      ErrorCode::permission_denied,
      fmt::format("the peer's certificate was refused: {}{}", X509_verify_cert_error_string(verify_result),
                  is_foreign ? " (the peer may belong to another cluster)" : "")};
}

Result<std::optional<TlsResult>> TlsHandshake::export_result() const {
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_size);
  const std::string_view protocol_name(reinterpret_cast<const char*>(protocol), protocol_size);
  if (!context_->is_offered_protocol(protocol_name))
    return make_error(ErrorCode::protocol_error, "the peer selected no seqlink protocol");

  std::vector<CertificateInfo> peer_chain;
  std::vector<std::size_t> authority_indexes;
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(ssl_.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    if (peer_chain.emplace_back(describe_certificate(sk_X509_value(chain, index))).key_fingerprint.empty())
      return make_error(ErrorCode::io_error, "encode the peer's public key: " + take_openssl_error());
    if (std::ranges::count(context_->get_authorities(), peer_chain.back()) != 0)
      authority_indexes.push_back(index);
  }
  const std::string& name = peer_chain.at(0).name;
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
  if (SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(&material), sizeof(material),
                                 kLabel.data(), kLabel.size(), nullptr, 0, 0) != 1) {
    return make_error(ErrorCode::io_error, "export TLS keys: " + take_openssl_error());
  }
  return TlsResult{.peer_chain = std::move(peer_chain),
                   .authority_indexes = std::move(authority_indexes),
                   .security = protocol_name == kCrcProtocol ? Security::crc : Security::encrypted,
                   .connection_secrets = material.connection_secrets,
                   .dial_seed = is_dialer() ? material.dialer_seed : material.acceptor_seed,
                   .accept_seed = is_dialer() ? material.acceptor_seed : material.dialer_seed};
}

}  // namespace seqlink::transport
