#include "transport/tls_context.h"

#include <fmt/core.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "common/result.h"
#include "transport/memory_ssl.h"
#include "transport/openssl_algorithms.h"

namespace seqlink::transport {
namespace {

constexpr int kSecurityLevel = 2;  // At least 112 bits: RSA-2048, and no SHA-1.
constexpr int kMinRsaBits = 2048;
constexpr long kMaxChainBytes = 16 << 10;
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
  SSL_CTX_set_max_cert_list(context, kMaxChainBytes);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1 &&  // RFC 8446, 9.1, requires the second.
         SSL_CTX_set1_sigalgs_list(context, kSignatureAlgorithms) == 1 &&
         SSL_CTX_set1_client_sigalgs_list(context, kSignatureAlgorithms) == 1 &&
         SSL_CTX_set0_verify_cert_store(context, nullptr) == 1 &&
         SSL_CTX_set_block_padding(context, 0) == 1 && SSL_CTX_set_num_tickets(context, 0) == 1;
}

tl::unexpected<Error> make_credentials_error(std::string cause) {
  return make_error(ErrorCode::invalid_argument, std::move(cause));
}

// The NID of the key's curve or, without a named one, of its algorithm.
int get_key_type(const X509* certificate) {
  ASN1_OBJECT* algorithm = nullptr;
  X509_ALGOR* identifier = nullptr;
  X509_PUBKEY_get0_param(&algorithm, nullptr, nullptr, &identifier, X509_get_X509_PUBKEY(certificate));
  int parameter_type = 0;
  const void* parameter = nullptr;
  X509_ALGOR_get0(nullptr, &parameter_type, &parameter, identifier);
  return OBJ_obj2nid(parameter_type == V_ASN1_OBJECT ? static_cast<const ASN1_OBJECT*>(parameter)
                                                     : algorithm);
}

Result<void> check_key_type(const X509* certificate) {
  const int type = get_key_type(certificate);
  const int bit_count = EVP_PKEY_bits(X509_get0_pubkey(certificate));
  const bool is_rsa = type == NID_rsaEncryption || type == NID_rsassaPss;
  if ((is_rsa && bit_count >= kMinRsaBits) || type == NID_ED25519 || type == NID_X9_62_prime256v1 ||
      type == NID_secp384r1 || type == NID_secp521r1)
    return {};
  return make_credentials_error(fmt::format(
      "the key is {} with {} bits, expected P-256, P-384, P-521, Ed25519, or RSA with at least {}",
      is_rsa ? "RSA" : OBJ_nid2sn(type), bit_count, kMinRsaBits));
}

// The verify callback of a trial handshake. It describes a refusal in the std::string that is the SSL's app
// data.
int record_chain_error(int is_valid, X509_STORE_CTX* verifier) {
  if (is_valid == 1) return 1;
  const auto* ssl =
      static_cast<const SSL*>(X509_STORE_CTX_get_ex_data(verifier, SSL_get_ex_data_X509_STORE_CTX_idx()));
  std::string& description = *static_cast<std::string*>(SSL_get_app_data(ssl));
  const int error = X509_STORE_CTX_get_error(verifier);
  const char* cause = X509_verify_cert_error_string(error);
  const X509* certificate = X509_STORE_CTX_get_current_cert(verifier);
  const std::string name = certificate != nullptr ? describe_certificate(certificate).name : "";
  if (is_foreign_authority_error(error) || error == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN) {
    description = fmt::format("the certificate is not from the given authority: {}", cause);
  } else if (error == X509_V_ERR_INVALID_PURPOSE) {
    description = fmt::format(
        "the key usage of certificate \"{}\" does not allow {}; dials need clientAuth, and a listener needs "
        "serverAuth",
        name, SSL_is_server(ssl) == 1 ? "clientAuth" : "serverAuth");
  } else {
    description = fmt::format("certificate \"{}\": {}", name, cause);
  }
  return 0;
}

std::string describe_trial_failure() {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  if (reason == SSL_R_EXCESSIVE_MESSAGE_SIZE)
    return fmt::format("the certificate chain is too large: a peer accepts at most {} bytes", kMaxChainBytes);
  if (reason == SSL_R_NO_SUITABLE_SIGNATURE_ALGORITHM) {
    return "the key cannot sign a handshake: an RSA-PSS key must allow SHA-256, SHA-384 or SHA-512, with a "
           "salt of that digest's size";
  }
  return "a handshake with these credentials fails: " + take_openssl_error();
}

// Connects `context` to itself, so that libssl checks the credentials as a peer would. Returns the verified
// chain. This also makes OpenSSL load the algorithms of a handshake while the caller can still start again:
// it does not recover from an allocation that fails during that.
Result<std::vector<CertificateInfo>> run_trial_handshake(SSL_CTX* context, bool is_client) {
  MemorySsl dialer(context);
  MemorySsl acceptor(context);
  std::string chain_error;
  for (SSL* ssl : {dialer.get_ssl(), acceptor.get_ssl()}) {
    if (ssl == nullptr || SSL_set_app_data(ssl, &chain_error) != 1)
      return make_credentials_error(describe_trial_failure());
    SSL_set_verify(ssl, SSL_get_verify_mode(ssl), &record_chain_error);
    X509_VERIFY_PARAM_set_flags(SSL_get0_param(ssl), X509_V_FLAG_NO_CHECK_TIME);
  }
  if (is_client) SSL_set_verify(dialer.get_ssl(), SSL_VERIFY_NONE, [](int, X509_STORE_CTX*) { return 1; });
  SSL_set_connect_state(dialer.get_ssl());
  SSL_set_accept_state(acceptor.get_ssl());

  std::vector<std::byte> flight;
  for (MemorySsl* side : {&dialer, &acceptor, &dialer, &acceptor}) {
    std::vector<std::byte> input = std::exchange(flight, {});
    if (side->advance_handshake(input, flight)) continue;
    // The acceptor has signed with the same key, so only a failed allocation keeps the dialer from it.
    if (SSL_is_init_finished(dialer.get_ssl()) == 1 && !dialer.has_sent_signature()) errno = ENOMEM;
    return make_credentials_error(chain_error.empty() ? describe_trial_failure() : chain_error);
  }
  return acceptor.describe_verified_chain();
}

}  // namespace

Result<std::shared_ptr<const TlsContext>> TlsContext::create(std::string_view name,
                                                             const Credentials& credentials,
                                                             Security security, bool is_client) {
  const OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  if (!load_record_algorithms())
    return make_error(ErrorCode::io_error, "OpenSSL could not load HKDF with SHA-256, or AES-128-GCM");
  auto result = std::make_shared<TlsContext>();
  if (security == Security::crc) result->protocols_ = encode_protocol(kCrcProtocol);
  result->protocols_ += encode_protocol(kEncryptedProtocol);
  const std::string offer =
      (is_client ? "" : encode_protocol(fmt::format("{}{}", kServerMarker, name))) +
      encode_protocol(get_peer_role(name) == PeerRole::daemon ? kDaemonMarker : kOtherRoleMarker) +
      result->protocols_;

  ERR_clear_error();
  result->context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = result->context_.get();
  if (context == nullptr || !apply_settings(context))
    return make_error(ErrorCode::io_error, "create TLS context: " + take_openssl_error());
  const Result<void> loaded = result->load_certificates(name, credentials, is_client);
  ERR_clear_error();
  if (!loaded)
    return make_credentials_error(fmt::format("credentials of {}: {}", name, loaded.error().message));

  SSL_CTX_set_alpn_select_cb(context, &select_protocol, result.get());
  // Unlike the other setters, this one returns 0 for a success.
  if (SSL_CTX_set_alpn_protos(context, reinterpret_cast<const unsigned char*>(offer.data()), offer.size()) !=
      0)
    return make_error(ErrorCode::io_error, "set the ALPN list: " + take_openssl_error());
  return result;
}

Result<void> TlsContext::load_certificates(std::string_view name, const Credentials& credentials,
                                           bool is_client) {
  const auto authorities = parse_certificates(credentials.ca_certificate_pem);
  if (authorities.empty()) return make_credentials_error("ca_certificate_pem holds no PEM certificate");
  for (const auto& authority : authorities) {
    // OpenSSL decodes the extensions once, and keeps a failure. Here the caller can still start again.
    X509_check_purpose(authority.get(), -1, 0);
    if (X509_STORE_add_cert(SSL_CTX_get_cert_store(context_.get()), authority.get()) != 1)
      return make_credentials_error("ca_certificate_pem: " + take_openssl_error());
    authorities_.push_back(describe_certificate(authority.get()));
  }
  const auto chain = parse_certificates(credentials.certificate_pem);
  if (chain.empty()) return make_credentials_error("certificate_pem holds no PEM certificate");
  for (const auto& certificate : chain) own_chain_.push_back(describe_certificate(certificate.get()));
  const auto key = parse_private_key(credentials.private_key_pem);
  if (!key) return make_credentials_error("private_key_pem holds no unencrypted PEM key");
  if (own_chain_[0].name != name)
    return make_credentials_error(fmt::format("the certificate is for the name \"{}\"", own_chain_[0].name));
  if (X509_check_private_key(chain[0].get(), key.get()) != 1)
    return make_credentials_error("the private key does not match the certificate");
  SEQLINK_RETURN_IF_ERROR(check_key_type(chain[0].get()));

  ERR_clear_error();
  for (std::size_t index = 0; index < chain.size(); ++index) {
    const bool is_added = index == 0 ? SSL_CTX_use_certificate(context_.get(), chain[0].get()) == 1 &&
                                           SSL_CTX_use_PrivateKey(context_.get(), key.get()) == 1
                                     : SSL_CTX_add1_chain_cert(context_.get(), chain[index].get()) == 1;
    if (!is_added) {
      return make_credentials_error(
          fmt::format("certificate \"{}\": {}", own_chain_[index].name, take_openssl_error()));
    }
  }
  auto verified_chain = run_trial_handshake(context_.get(), is_client);
  SEQLINK_RETURN_IF_ERROR(verified_chain);
  verified_chain_ = std::move(*verified_chain);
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
