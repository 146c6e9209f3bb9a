#include "transport/openssl_algorithms.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <array>
#include <mutex>

#include "common/assert.h"

namespace seqlink::transport {
namespace {

struct Algorithms {
  EVP_KDF_CTX* hkdf = nullptr;  // Guarded by hkdf_mutex. OpenSSL 3.0 cannot copy it.
  EVP_CIPHER* aes_gcm = nullptr;

  explicit operator bool() const { return hkdf != nullptr; }
};

constinit std::mutex
    hkdf_mutex;  // A leaf lock, taken inside an OpenSslScope so that no fork copies it locked.

// After a failure, both members are null.
Algorithms create_algorithms() {
  EVP_KDF* hkdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr);
  const Algorithms algorithms{EVP_KDF_CTX_new(hkdf), EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr)};
  EVP_KDF_free(hkdf);
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
                              OSSL_PARAM_construct_end()};
  if (algorithms.hkdf != nullptr && algorithms.aes_gcm != nullptr &&
      EVP_KDF_CTX_set_params(algorithms.hkdf, parameters.data()) == 1)
    return algorithms;
  EVP_KDF_CTX_free(algorithms.hkdf);
  EVP_CIPHER_free(algorithms.aes_gcm);
  return {};
}

const Algorithms& get_algorithms() {
  const OpenSslScope
      scope;  // A child that is forked during the initialization would wait for it permanently.
  static const Algorithms algorithms = scope ? retry_openssl_call(create_algorithms) : Algorithms{};
  return algorithms;
}

OSSL_PARAM make_parameter(const char* name, std::span<const std::byte> bytes) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<std::byte*>(bytes.data()), bytes.size());
}

bool try_hkdf_expand(std::span<const std::byte> key, std::span<const std::byte> info,
                     std::span<std::byte> output) {
  const OpenSslScope scope;
  EVP_KDF_CTX* hkdf = get_algorithms().hkdf;
  SEQLINK_ASSERT(hkdf != nullptr);
  const std::array inputs{make_parameter(OSSL_KDF_PARAM_KEY, key), make_parameter(OSSL_KDF_PARAM_INFO, info),
                          OSSL_PARAM_construct_end()};
  // The context keeps a copy of its key, which it erases when it gets another one.
  const std::array<std::byte, 32> zeros{};
  const std::array zero_key{make_parameter(OSSL_KDF_PARAM_KEY, zeros), OSSL_PARAM_construct_end()};
  const std::lock_guard lock(hkdf_mutex);
  const int status =
      EVP_KDF_derive(hkdf, reinterpret_cast<unsigned char*>(output.data()), output.size(), inputs.data());
  return EVP_KDF_CTX_set_params(hkdf, zero_key.data()) == 1 && status == 1;
}

}  // namespace

bool load_record_algorithms() { return static_cast<bool>(get_algorithms()); }

void compute_hkdf_expand(std::span<const std::byte> key, std::span<const std::byte> info,
                         std::span<std::byte> output) {
  // With a fixed algorithm and fixed sizes, only an allocation can fail.
  while (!try_hkdf_expand(key, info, output)) handle_allocation_failure();
}

const EVP_CIPHER* get_aes_gcm_cipher() {
  const EVP_CIPHER* cipher = get_algorithms().aes_gcm;
  SEQLINK_ASSERT(cipher != nullptr);
  return cipher;
}

}  // namespace seqlink::transport
