#include "transport/tls_context.h"

#include <fmt/core.h>
#include <openssl/x509v3.h>

#include <array>

#include "common/result.h"
#include "transport/tls_provider.h"

namespace seqlink::transport {
namespace {

constexpr int kSecurityLevel = 2;  // At least 112 bits: RSA-2048, and no SHA-1.
constexpr int kMinSecurityBits = 112;
constexpr const char* kSignatureAlgorithms =
    "ecdsa_secp256r1_sha256:ecdsa_secp384r1_sha384:ecdsa_secp521r1_sha512:ed25519:rsa_pss_rsae_sha256:"
    "rsa_pss_pss_sha256:rsa_pss_pss_sha384:rsa_pss_pss_sha512";

std::string encode_protocol(std::string_view name) {
  return static_cast<char>(name.size()) + std::string(name);
}

// SSL_CTX_new applies the machine's openssl.cnf, so this sets everything that the file can change.
bool apply_settings(SSL_CTX* context) {
  SSL_CTX_clear_options(context, SSL_CTX_get_options(context));
  SSL_CTX_set_options(context, SSL_OP_NO_COMPRESSION);
  SSL_CTX_set_security_level(context, kSecurityLevel);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set0_CA_list(context, nullptr);
  SSL_CTX_set_max_cert_list(context, 16 << 10);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
         SSL_CTX_set1_sigalgs_list(context, kSignatureAlgorithms) == 1 &&
         SSL_CTX_set1_client_sigalgs_list(context, kSignatureAlgorithms) == 1 &&
         SSL_CTX_set0_verify_cert_store(context, nullptr) == 1 &&
         SSL_CTX_set_block_padding(context, 0) == 1 && SSL_CTX_set_num_tickets(context, 0) == 1;
}

tl::unexpected<Error> make_credentials_error(std::string cause) {
  return make_error(ErrorCode::invalid_argument, std::move(cause));
}

Result<void> check_key_type(const EVP_PKEY* key) {
  std::array<char, 64> curve_buffer{};
  EVP_PKEY_get_group_name(key, curve_buffer.data(), curve_buffer.size(), nullptr);
  const std::string_view curve = curve_buffer.data();
  const std::string_view type = EVP_PKEY_get0_type_name(key);
  const bool is_supported = type == "RSA" || type == "RSA-PSS" || type == "ED25519" ||
                            curve == "prime256v1" || curve == "secp384r1" || curve == "secp521r1";
  if (is_supported && EVP_PKEY_get_security_bits(key) >= kMinSecurityBits) return {};
  return make_credentials_error(fmt::format(
      "the key is {} with {} bits, expected P-256, P-384, P-521, Ed25519, or RSA with at least 2048",
      curve.empty() ? type : curve, EVP_PKEY_get_bits(key)));
}

Result<std::vector<CertificateInfo>> verify_own_chain(SSL_CTX* context, int purpose) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  const OpenSslPointer<X509_STORE_CTX> verifier(X509_STORE_CTX_new_ex(get_tls_library_context(), nullptr));
  if (!verifier || X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                       SSL_CTX_get0_certificate(context), intermediates) != 1) {
    return make_credentials_error(take_openssl_error());
  }
  X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_NO_CHECK_TIME);
  X509_STORE_CTX_set_purpose(verifier.get(), purpose);
  X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(verifier.get()), kSecurityLevel);
  if (X509_verify_cert(verifier.get()) == 1) {
    const STACK_OF(X509)* certificates = X509_STORE_CTX_get0_chain(verifier.get());
    std::vector<CertificateInfo> chain(static_cast<std::size_t>(sk_X509_num(certificates)));
    for (int index = 0; CertificateInfo & certificate : chain)
      certificate = describe_certificate(sk_X509_value(certificates, index++));
    return chain;
  }

  const int error = X509_STORE_CTX_get_error(verifier.get());
  const std::string name = describe_certificate(X509_STORE_CTX_get_current_cert(verifier.get())).name;
  if (error == X509_V_ERR_INVALID_PURPOSE) {
    return make_credentials_error(
        fmt::format("the key usage of certificate \"{}\" does not allow {}; dials need clientAuth, and "
                    "a listener needs serverAuth",
                    name, purpose == X509_PURPOSE_SSL_CLIENT ? "clientAuth" : "serverAuth"));
  }
  const bool is_foreign = error == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY ||
                          error == X509_V_ERR_CERT_SIGNATURE_FAILURE ||
                          error == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN;
  return make_credentials_error(
      is_foreign ? fmt::format("the certificate is not from the given authority: {}",
                               X509_verify_cert_error_string(error))
                 : fmt::format("certificate \"{}\": {}", name, X509_verify_cert_error_string(error)));
}

}  // namespace

Result<std::shared_ptr<const TlsContext>> TlsContext::create(std::string_view name,
                                                             const Credentials& credentials,
                                                             Security security, bool is_client) {
  const OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  auto result = std::make_shared<TlsContext>();
  result->context_.reset(SSL_CTX_new_ex(get_tls_library_context(), nullptr, TLS_method()));
  SSL_CTX* context = result->context_.get();
  if (context == nullptr || !apply_settings(context))
    return make_error(ErrorCode::io_error, "create TLS context: " + take_openssl_error());
  const Result<void> loaded = result->load_certificates(name, credentials, is_client);
  ERR_clear_error();
  if (!loaded)
    return make_credentials_error(fmt::format("credentials of {}: {}", name, loaded.error().message));

  if (security == Security::crc) result->protocols_ = encode_protocol(kCrcProtocol);
  result->protocols_ += encode_protocol(kEncryptedProtocol);
  SSL_CTX_set_alpn_select_cb(context, &select_protocol, result.get());
  const std::string offer =
      (is_client ? "" : encode_protocol(fmt::format("{}{}", kServerMarker, name))) +
      encode_protocol(get_peer_role(name) == PeerRole::daemon ? kDaemonMarker : kOtherRoleMarker) +
      result->protocols_;
  SSL_CTX_set_alpn_protos(context, reinterpret_cast<const unsigned char*>(offer.data()), offer.size());
  return result;
}

Result<void> TlsContext::load_certificates(std::string_view name, const Credentials& credentials,
                                           bool is_client) {
  const auto authorities = parse_certificates(credentials.ca_certificate_pem, get_tls_library_context());
  if (authorities.empty()) return make_credentials_error("ca_certificate_pem holds no PEM certificate");
  for (const auto& authority : authorities) {
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context_.get()), authority.get());
    authorities_.push_back(describe_certificate(authority.get()));
  }
  const auto chain = parse_certificates(credentials.certificate_pem, get_tls_library_context());
  if (chain.empty()) return make_credentials_error("certificate_pem holds no PEM certificate");
  for (const auto& certificate : chain) own_chain_.push_back(describe_certificate(certificate.get()));
  const auto key = parse_private_key(credentials.private_key_pem);
  if (!key) return make_credentials_error("private_key_pem holds no unencrypted PEM key");
  if (own_chain_[0].name != name)
    return make_credentials_error(fmt::format("the certificate is for the name \"{}\"", own_chain_[0].name));
  SEQLINK_RETURN_IF_ERROR(check_key_type(key.get()));
  if (X509_check_private_key(chain[0].get(), key.get()) != 1)
    return make_credentials_error("the private key does not match the certificate");

  ERR_clear_error();
  for (std::size_t index = 0; index < chain.size(); ++index) {
    const long status = index == 0
                            ? SSL_CTX_use_cert_and_key(context_.get(), chain[0].get(), key.get(), nullptr, 1)
                            : SSL_CTX_add1_chain_cert(context_.get(), chain[index].get());
    if (status != 1) {
      return make_credentials_error(
          fmt::format("certificate \"{}\": {}", own_chain_[index].name, take_openssl_error()));
    }
  }
  auto verified_chain = verify_own_chain(context_.get(), X509_PURPOSE_SSL_CLIENT);
  SEQLINK_RETURN_IF_ERROR(verified_chain);
  verified_chain_ = std::move(*verified_chain);
  if (!is_client) SEQLINK_RETURN_IF_ERROR(verify_own_chain(context_.get(), X509_PURPOSE_SSL_SERVER));
  return {};
}

bool TlsContext::is_offered_protocol(std::string_view name) const {
  return name == kEncryptedProtocol ||
         (name == kCrcProtocol && protocols_.starts_with(encode_protocol(name)));
}

// Without a common protocol, this stores the dialer's list in the std::string that is the SSL's app data.
int TlsContext::select_protocol(SSL* ssl, const unsigned char** selected, unsigned char* selected_size,
                                const unsigned char* offered, unsigned offered_size, void* argument) {
  const std::string& protocols = static_cast<const TlsContext*>(argument)->protocols_;
  const int status = SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                                           reinterpret_cast<const unsigned char*>(protocols.data()),
                                           protocols.size(), offered, offered_size);
  if (status == OPENSSL_NPN_NEGOTIATED) return SSL_TLSEXT_ERR_OK;
  static_cast<std::string*>(SSL_get_app_data(ssl))
      ->assign(reinterpret_cast<const char*>(offered), offered_size);
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace seqlink::transport
