// x86-64 only. Unlike OpenSSL 3.0, this library uses VAES and has no per-call parameter lookup.
// See journal/record-encryption.md.
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "transport/aes_gcm.h"

namespace seqlink::transport {
namespace {

// The direct API only reads the manager's function table, so all threads share one.
const IMB_MGR& get_manager() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    SEQLINK_ASSERT(created != nullptr);
    init_mb_mgr_auto(created, nullptr);
    SEQLINK_ASSERT(created->imb_errno == 0, "AES-GCM needs AES-NI: {}", imb_get_strerror(created->imb_errno));
    return created;
  }();
  return *manager;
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
  get_manager().gcm128_pre(key.data(), &state_->key);
}

AesGcm::~AesGcm() { OPENSSL_cleanse(state_.get(), sizeof(State)); }

AesGcm::Tag AesGcm::encrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes) {
  return transform_bytes(get_manager().gcm128_enc, state_->key, nonce, associated_data, bytes);
}

bool AesGcm::decrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes,
                           Tag tag) {
  const Tag computed = transform_bytes(get_manager().gcm128_dec, state_->key, nonce, associated_data, bytes);
  return CRYPTO_memcmp(computed.data(), tag.data(), tag.size()) == 0;
}

}  // namespace seqlink::transport
