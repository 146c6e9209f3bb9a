#include "transport/tls_key_schedule.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <algorithm>
#include <array>
#include <span>

#include "transport/openssl.h"

namespace seqlink::transport {
namespace {

using Bytes = std::span<const unsigned char>;
using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

OpenSslPointer<EVP_MAC_CTX> create_hmac_context() {
  const OpenSslPointer<EVP_MAC> algorithm(EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr));
  OpenSslPointer<EVP_MAC_CTX> context(algorithm ? EVP_MAC_CTX_new(algorithm.get()) : nullptr);
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_end()};
  if (context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) != 1) context.reset();
  return context;
}

bool compute_hmac(Bytes key, std::initializer_list<Bytes> parts, Digest& output) {
  thread_local const OpenSslPointer<EVP_MAC_CTX> context = create_hmac_context();
  const auto add_part = [](Bytes part) {
    return part.empty() || EVP_MAC_update(context.get(), part.data(), part.size()) == 1;
  };
  // With an empty key, EVP_MAC_init would reuse the previous one.
  return context && !key.empty() && EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
         std::ranges::all_of(parts, add_part) &&
         EVP_MAC_final(context.get(), output.data(), nullptr, output.size()) == 1;
}

// HKDF-Expand-Label.
bool expand_label(Bytes secret, Bytes prefix, Bytes label, Bytes context, std::span<unsigned char> output) {
  constexpr std::size_t kMaxCount = 255;
  const std::size_t label_size = prefix.size() + label.size();
  if (label_size > kMaxCount || context.size() > kMaxCount || output.size() > kMaxCount * sizeof(Digest))
    return false;
  const auto to_byte = [](std::size_t value) { return static_cast<unsigned char>(value); };
  const std::array header{to_byte(output.size() >> 8), to_byte(output.size()), to_byte(label_size)};
  const std::array context_size{to_byte(context.size())};
  Digest block{};
  for (std::array<unsigned char, 1> counter{1}; !output.empty(); ++counter[0]) {
    const Bytes previous_block = counter[0] == 1 ? Bytes() : Bytes(block);
    if (!compute_hmac(secret, {previous_block, header, prefix, label, context_size, context, counter}, block))
      return false;
    const std::size_t size = std::min(output.size(), block.size());
    std::copy_n(block.begin(), size, output.begin());
    output = output.subspan(size);
  }
  OPENSSL_cleanse(block.data(), block.size());
  return true;
}

// HKDF-Extract, salted with Derive-Secret(previous_secret, label, ""). An absent input counts as zeros.
bool extract_secret(Bytes previous_secret, Bytes prefix, Bytes label, Bytes input,
                    std::span<unsigned char> output) {
  static constexpr Digest kZeros{};
  static const Digest empty_digest = [] {
    Digest digest{};
    SHA256(kZeros.data(), 0, digest.data());
    return digest;
  }();
  Digest secret{};
  const bool has_succeeded =
      output.size() == secret.size() &&
      (previous_secret.empty() || expand_label(previous_secret, prefix, label, empty_digest, secret)) &&
      compute_hmac(secret, {input.empty() ? Bytes(kZeros) : input}, secret);
  if (has_succeeded) std::ranges::copy(secret, output.begin());
  OPENSSL_cleanse(secret.data(), secret.size());
  return has_succeeded;
}

// libssl passes every parameter to this call, so the algorithm has no state.
int derive_key(void* /*context*/, unsigned char* output, std::size_t size, const OSSL_PARAM* parameters) {
  const auto get_bytes = [&](const char* name) {
    const OSSL_PARAM* parameter = OSSL_PARAM_locate_const(parameters, name);
    if (parameter == nullptr) return Bytes();
    return Bytes(static_cast<const unsigned char*>(parameter->data), parameter->data_size);
  };
  int mode = 0;
  if (OSSL_PARAM_get_int(OSSL_PARAM_locate_const(parameters, OSSL_KDF_PARAM_MODE), &mode) != 1 ||
      !std::ranges::equal(get_bytes(OSSL_KDF_PARAM_DIGEST), std::string_view(OSSL_DIGEST_NAME_SHA2_256))) {
    return 0;
  }
  const Bytes key = get_bytes(OSSL_KDF_PARAM_KEY);
  const Bytes prefix = get_bytes(OSSL_KDF_PARAM_PREFIX);
  const Bytes label = get_bytes(OSSL_KDF_PARAM_LABEL);
  if (mode == EVP_KDF_HKDF_MODE_EXTRACT_ONLY)
    return extract_secret(get_bytes(OSSL_KDF_PARAM_SALT), prefix, label, key, {output, size}) ? 1 : 0;
  if (mode == EVP_KDF_HKDF_MODE_EXPAND_ONLY)
    return expand_label(key, prefix, label, get_bytes(OSSL_KDF_PARAM_DATA), {output, size}) ? 1 : 0;
  return 0;
}

void* create_context(void* provider_context) { return provider_context; }
void free_context(void* /*context*/) {}

}  // namespace

OSSL_ALGORITHM get_tls_key_schedule_algorithm() {
  static const std::array functions{make_dispatch_entry(OSSL_FUNC_KDF_NEWCTX, &create_context),
                                    make_dispatch_entry(OSSL_FUNC_KDF_FREECTX, &free_context),
                                    make_dispatch_entry(OSSL_FUNC_KDF_DERIVE, &derive_key), OSSL_DISPATCH{}};
  return {OSSL_KDF_NAME_TLS1_3_KDF, "provider=default", functions.data(), nullptr};
}

}  // namespace seqlink::transport
