// x86-64 only. Unlike OpenSSL 3.0, this library uses VAES and has no per-call parameter lookup.
// See journal/record-encryption.md.
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "transport/aes_gcm.h"

// The library exports these, but its header declares only their equivalents for older processors.
extern "C" {
decltype(aes_gcm_pre_128_sse) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_enc_128_sse) aes_gcm_enc_128_vaes_avx512;
decltype(aes_gcm_dec_128_sse) aes_gcm_dec_128_vaes_avx512;
}

namespace seqlink::transport {
namespace {

struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

GcmFunctions select_functions() {
  // Initializing a manager runs a self-test of every algorithm, which makes 3 MiB of their code resident.
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2)
    return {aes_gcm_pre_128_vaes_avx512, aes_gcm_enc_128_vaes_avx512, aes_gcm_dec_128_vaes_avx512};
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  SEQLINK_ASSERT(manager != nullptr);
  init_mb_mgr_auto(manager.get(), nullptr);
  SEQLINK_ASSERT(manager->imb_errno == 0, "AES-GCM needs AES-NI: {}", imb_get_strerror(manager->imb_errno));
  return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

const GcmFunctions& get_functions() {
  static const GcmFunctions functions = select_functions();
  return functions;
}

AesGcm::Tag transform_bytes(aes_gcm_enc_dec_t transform, const gcm_key_data& key, const AesGcm::Nonce& nonce,
                            wire::Bytes associated_data, wire::MutableBytes bytes) {
  auto* data = reinterpret_cast<std::uint8_t*>(bytes.data());
  gcm_context_data context;
  AesGcm::Tag tag{};
  transform(&key, &context, data, data, bytes.size(), nonce.data(),
            reinterpret_cast<const std::uint8_t*>(associated_data.data()), associated_data.size(), tag.data(),
            tag.size());
  return tag;
}

}  // namespace

struct alignas(64) AesGcm::State {
  gcm_key_data key;
};

AesGcm::AesGcm(const Key& key) : state_(std::make_unique<State>()) {
  get_functions().expand_key(key.data(), &state_->key);
}

AesGcm::~AesGcm() { OPENSSL_cleanse(state_.get(), sizeof(State)); }

AesGcm::Tag AesGcm::encrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes) {
  return transform_bytes(get_functions().encrypt, state_->key, nonce, associated_data, bytes);
}

bool AesGcm::decrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes,
                           Tag tag) {
  const Tag computed = transform_bytes(get_functions().decrypt, state_->key, nonce, associated_data, bytes);
  return CRYPTO_memcmp(computed.data(), tag.data(), tag.size()) == 0;
}

}  // namespace seqlink::transport
