// The signature schemes of a handshake (RFC 8446, section 4.2.3). The caller holds an OpenSslScope.
#pragma once

#include <variant>

#include "transport/openssl.h"
#include "transport/p256_key.h"
#include "transport/tls_codec.h"

namespace seqlink::transport {

struct SignatureScheme {
  std::uint16_t code;
  std::string_view key_type;
  const char* digest_name;
};

inline constexpr std::string_view kP256KeyType = "prime256v1";
inline constexpr std::array<SignatureScheme, 8> kSignatureSchemes{{{0x0403, kP256KeyType, "SHA2-256"},
                                                                   {0x0503, "secp384r1", "SHA2-384"},
                                                                   {0x0603, "secp521r1", "SHA2-512"},
                                                                   {0x0807, "ED25519", nullptr},
                                                                   {0x0804, "RSA", "SHA2-256"},
                                                                   {0x0809, "RSA-PSS", "SHA2-256"},
                                                                   {0x080a, "RSA-PSS", "SHA2-384"},
                                                                   {0x080b, "RSA-PSS", "SHA2-512"}}};

// OpenSSL's name of the key's curve or, without one, of its algorithm.
[[nodiscard]] std::string get_key_type(const EVP_PKEY* key);

// A private or a public key. Immutable, so any thread may use it.
class SignatureKey {
 public:
  explicit SignatureKey(P256Key key);
  // Returns nothing if an allocation fails.
  [[nodiscard]] static std::optional<SignatureKey> import_private_key(OpenSslPointer<EVP_PKEY> key);
  [[nodiscard]] static SignatureKey import_public_key(OpenSslPointer<EVP_PKEY> key);

  [[nodiscard]] bool has_scheme() const { return !schemes_.empty(); }
  // The first scheme of this key that is in `offered_codes`, a list of 16-bit codes.
  [[nodiscard]] TlsExpected<const SignatureScheme*> select_scheme(wire::Bytes offered_codes) const;
  [[nodiscard]] TlsExpected<std::vector<std::byte>> sign_message(const SignatureScheme& scheme,
                                                                 wire::Bytes message) const;
  [[nodiscard]] TlsExpected<void> verify_signature(std::size_t scheme_code, wire::Bytes message,
                                                   wire::Bytes signature) const;

 private:
  explicit SignatureKey(OpenSslPointer<EVP_PKEY> key);

  std::vector<const SignatureScheme*> schemes_;
  std::variant<P256Key, OpenSslPointer<EVP_PKEY>> key_;
};

}  // namespace seqlink::transport
