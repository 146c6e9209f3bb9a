#include "transport/tls_signatures.h"

#include <openssl/rsa.h>

#include "transport/tls_provider.h"

namespace seqlink::transport {
namespace {

// `initialize` is EVP_DigestSignInit_ex or EVP_DigestVerifyInit_ex. Returns null after a failure.
OpenSslPointer<EVP_MD_CTX> begin_operation(decltype(&EVP_DigestSignInit_ex) initialize, EVP_PKEY* key,
                                           const SignatureScheme& scheme) {
  OpenSslPointer<EVP_MD_CTX> context(EVP_MD_CTX_new());
  EVP_PKEY_CTX* settings = nullptr;
  if (!context || initialize(context.get(), &settings, scheme.digest_name, get_tls_library_context(), nullptr,
                             key, nullptr) != 1)
    return nullptr;
  if (scheme.key_type.starts_with("RSA") &&
      (EVP_PKEY_CTX_set_rsa_padding(settings, RSA_PKCS1_PSS_PADDING) <= 0 ||
       EVP_PKEY_CTX_set_rsa_pss_saltlen(settings, RSA_PSS_SALTLEN_DIGEST) <= 0))
    return nullptr;
  return context;
}

// Returns no bytes after a failure.
std::vector<std::byte> sign_with_evp(EVP_PKEY* key, const SignatureScheme& scheme, wire::Bytes message) {
  const auto context = begin_operation(&EVP_DigestSignInit_ex, key, scheme);
  std::size_t size = std::max(EVP_PKEY_get_size(key), 1);
  std::vector<std::byte> signature(size);
  const bool has_succeeded =
      context && EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                                get_unsigned_data(message), message.size()) == 1;
  signature.resize(has_succeeded && size <= signature.size() ? size : 0);  // See P256Key::sign_message.
  return signature;
}

bool verify_with_evp(EVP_PKEY* key, const SignatureScheme& scheme, wire::Bytes message,
                     wire::Bytes signature) {
  const auto context = begin_operation(&EVP_DigestVerifyInit_ex, key, scheme);
  return context && EVP_DigestVerify(context.get(), get_unsigned_data(signature), signature.size(),
                                     get_unsigned_data(message), message.size()) == 1;
}

std::vector<const SignatureScheme*> list_schemes(std::string_view key_type) {
  std::vector<const SignatureScheme*> schemes;
  for (const SignatureScheme& scheme : kSignatureSchemes) {
    if (scheme.key_type == key_type) schemes.push_back(&scheme);
  }
  return schemes;
}

}  // namespace

std::string get_key_type(const EVP_PKEY* key) {
  std::array<char, 64> curve{};
  if (EVP_PKEY_get_group_name(key, curve.data(), curve.size(), nullptr) == 1) return curve.data();
  const char* algorithm = EVP_PKEY_get0_type_name(key);
  return algorithm != nullptr ? algorithm : "unknown";
}

SignatureKey::SignatureKey(P256Key key) : schemes_(list_schemes(kP256KeyType)), key_(std::move(key)) {}

SignatureKey::SignatureKey(OpenSslPointer<EVP_PKEY> key)
    : schemes_(list_schemes(get_key_type(key.get()))), key_(std::move(key)) {}

std::optional<SignatureKey> SignatureKey::import_private_key(OpenSslPointer<EVP_PKEY> key) {
  EVP_PKEY* const borrowed_key = key.get();
  if (get_key_type(borrowed_key) == kP256KeyType) {
    auto p256_key = P256Key::import_private_key(borrowed_key);
    if (!p256_key) return std::nullopt;
    return SignatureKey(std::move(*p256_key));
  }
  SignatureKey result(std::move(key));
  // An RSA-PSS key may be restricted to one digest.
  std::erase_if(result.schemes_, [&](const SignatureScheme* scheme) {
    return !begin_operation(&EVP_DigestSignInit_ex, borrowed_key, *scheme);
  });
  return result;
}

SignatureKey SignatureKey::import_public_key(OpenSslPointer<EVP_PKEY> key) {
  return SignatureKey(std::move(key));
}

TlsExpected<const SignatureScheme*> SignatureKey::select_scheme(wire::Bytes offered_codes) const {
  for (const SignatureScheme* scheme : schemes_) {
    if (contains_tls_code(offered_codes, scheme->code)) return scheme;
  }
  return make_tls_failure(TlsAlert::handshake_failure,
                          "the peer offers no signature scheme for the key of this process");
}

TlsExpected<std::vector<std::byte>> SignatureKey::sign_message(const SignatureScheme& scheme,
                                                               wire::Bytes message) const {
  const auto* p256_key = std::get_if<P256Key>(&key_);
  std::vector<std::byte> signature = p256_key != nullptr
                                         ? p256_key->sign_message(message)
                                         : sign_with_evp(std::get<1>(key_).get(), scheme, message);
  if (signature.empty())
    return make_tls_failure(TlsAlert::internal_error, "sign the transcript: " + take_openssl_error());
  return signature;
}

TlsExpected<void> SignatureKey::verify_signature(std::size_t scheme_code, wire::Bytes message,
                                                 wire::Bytes signature) const {
  const auto scheme = std::ranges::find(schemes_, scheme_code, &SignatureScheme::code);
  if (scheme == schemes_.end()) {
    return make_tls_failure(
        TlsAlert::illegal_parameter,
        fmt::format("the signature scheme {:#06x} is not allowed for the peer's key", scheme_code));
  }
  const auto* p256_key = std::get_if<P256Key>(&key_);
  const bool is_valid = p256_key != nullptr
                            ? p256_key->verify_signature(message, signature)
                            : verify_with_evp(std::get<1>(key_).get(), **scheme, message, signature);
  if (!is_valid) return make_tls_failure(TlsAlert::decrypt_error, "bad signature in CertificateVerify");
  return {};
}

}  // namespace seqlink::transport
