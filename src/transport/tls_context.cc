#include "transport/tls_context.h"

#include <fmt/core.h>
#include <openssl/x509v3.h>

#include "common/result.h"
#include "transport/tls_messages.h"
#include "transport/tls_provider.h"

namespace seqlink::transport {
namespace {

tl::unexpected<Error> make_credentials_error(std::string cause) {
  return make_error(ErrorCode::invalid_argument, std::move(cause));
}

// OpenSSL's default context tries each of its decoders, which was 40% of the time to load credentials. So the
// format that this library writes is decoded in the library's own context.
OpenSslPointer<EVP_PKEY> load_private_key(std::string_view pem) {
  if (pem.starts_with("-----BEGIN PRIVATE KEY-----")) {
    char passphrase = '\0';
    const std::unique_ptr<PKCS8_PRIV_KEY_INFO, decltype(&PKCS8_PRIV_KEY_INFO_free)> key_info(
        PEM_read_bio_PKCS8_PRIV_KEY_INFO(make_memory_bio(pem).get(), nullptr, nullptr, &passphrase),
        &PKCS8_PRIV_KEY_INFO_free);
    const ASN1_OBJECT* algorithm = nullptr;
    if (key_info && PKCS8_pkey_get0(&algorithm, nullptr, nullptr, nullptr, key_info.get()) == 1 &&
        OBJ_obj2nid(algorithm) == NID_X9_62_id_ecPublicKey) {
      OpenSslPointer<EVP_PKEY> key(EVP_PKCS82PKEY_ex(key_info.get(), get_tls_library_context(), nullptr));
      if (key && EVP_PKEY_get0_provider(key.get()) != nullptr) return key;
    }
  }
  return parse_private_key(pem);
}

Result<void> check_key_type(const EVP_PKEY* key) {
  const std::string type = get_key_type(key);
  if (std::ranges::count(kSignatureSchemes, type, &SignatureScheme::key_type) != 0 &&
      EVP_PKEY_get_security_bits(key) >= kMinSecurityBits)
    return {};
  return make_credentials_error(fmt::format(
      "the key is {} with {} bits, expected P-256, P-384, P-521, Ed25519, or RSA with at least 2048", type,
      EVP_PKEY_get_bits(key)));
}

// For each certificate that this process sends. A peer with other authorities may need one that the chain of
// this process does not.
Result<void> check_certificate_strength(X509* certificate, std::string_view name) {
  const EVP_PKEY* key = X509_get0_pubkey(certificate);
  if (key == nullptr || EVP_PKEY_get_security_bits(key) < kMinSecurityBits)
    return make_credentials_error(fmt::format("certificate \"{}\": ca key too small", name));
  if ((X509_get_extension_flags(certificate) & EXFLAG_SS) != 0) return {};  // Its signature proves nothing.
  int security_bits = 0;
  if (X509_get_signature_info(certificate, nullptr, nullptr, &security_bits, nullptr) != 1 ||
      security_bits < kMinSecurityBits)
    return make_credentials_error(fmt::format("certificate \"{}\": ca md too weak", name));
  return {};
}

}  // namespace

Result<std::shared_ptr<const TlsContext>> TlsContext::create(std::string_view name,
                                                             const Credentials& credentials,
                                                             Security security, bool is_client) {
  const OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  if (get_tls_library_context() == nullptr)
    return make_error(ErrorCode::io_error, "OpenSSL could not load the algorithms of a handshake");
  auto result = std::make_shared<TlsContext>();
  const Result<void> loaded = result->load_certificates(name, credentials, is_client);
  ERR_clear_error();
  if (!loaded)
    return make_credentials_error(fmt::format("credentials of {}: {}", name, loaded.error().message));

  result->security_ = security;
  std::vector<std::string>& protocols = result->offered_protocols_;
  if (!is_client) protocols.push_back(fmt::format("{}{}", kServerMarker, name));
  protocols.emplace_back(get_peer_role(name) == PeerRole::daemon ? kDaemonMarker : kOtherRoleMarker);
  if (security == Security::crc) protocols.emplace_back(kCrcProtocol);
  protocols.emplace_back(kEncryptedProtocol);
  return result;
}

Result<void> TlsContext::load_certificates(std::string_view name, const Credentials& credentials,
                                           bool is_client) {
  const auto authorities = parse_certificates(credentials.ca_certificate_pem, get_tls_library_context());
  if (authorities.empty()) return make_credentials_error("ca_certificate_pem holds no PEM certificate");
  SEQLINK_RETURN_IF_ERROR(verifier_.set_authorities(authorities));
  for (const auto& authority : authorities) authorities_.push_back(describe_certificate(authority.get()));
  const auto chain = parse_certificates(credentials.certificate_pem, get_tls_library_context());
  if (chain.empty()) return make_credentials_error("certificate_pem holds no PEM certificate");
  // Far above what a peer accepts, and far below the 16 MiB that a message can describe.
  constexpr std::size_t kMaxPemBytes = 8 << 20;
  if (const std::size_t size = credentials.certificate_pem.size(); size > kMaxPemBytes)
    return make_credentials_error(
        fmt::format("certificate_pem has {} bytes, expected at most {}", size, kMaxPemBytes));
  for (const auto& certificate : chain) own_chain_.push_back(describe_certificate(certificate.get()));
  auto key = load_private_key(credentials.private_key_pem);
  if (!key) return make_credentials_error("private_key_pem holds no unencrypted PEM key");
  if (own_chain_[0].name != name)
    return make_credentials_error(fmt::format("the certificate is for the name \"{}\"", own_chain_[0].name));
  SEQLINK_RETURN_IF_ERROR(check_key_type(key.get()));
  if (X509_check_private_key(chain[0].get(), key.get()) != 1)
    return make_credentials_error("the private key does not match the certificate");
  for (std::size_t index = 0; index < chain.size(); ++index)
    SEQLINK_RETURN_IF_ERROR(check_certificate_strength(chain[index].get(), own_chain_[index].name));

  ERR_clear_error();
  SEQLINK_RETURN_IF_ERROR(verifier_.set_own_chain(chain, is_client));
  encoded_chain_ = encode_certificates(chain);
  private_key_ = SignatureKey::import_private_key(std::move(key));
  if (!private_key_ || std::ranges::any_of(encoded_chain_, &std::vector<std::byte>::empty))
    return make_credentials_error(take_openssl_error());
  if (!private_key_->has_scheme()) {
    return make_credentials_error(
        "the key cannot sign a handshake: an RSA-PSS key must allow SHA-256, SHA-384 or SHA-512, with a salt "
        "of that digest's size");
  }
  std::vector<std::byte> message_body;
  TlsWriter writer(message_body);
  write_certificate_message(writer, encoded_chain_);
  if (message_body.size() <= kMaxTlsMessageBodyBytes) return {};
  return make_credentials_error(
      fmt::format("the certificate chain takes {} bytes in a handshake, and a peer accepts at most {}",
                  message_body.size(), kMaxTlsMessageBodyBytes));
}

std::string_view TlsContext::select_protocol(std::span<const std::string_view> protocols) const {
  if (security_ == Security::crc && std::ranges::count(protocols, kCrcProtocol) != 0) return kCrcProtocol;
  return std::ranges::count(protocols, kEncryptedProtocol) != 0 ? kEncryptedProtocol : std::string_view();
}

}  // namespace seqlink::transport
