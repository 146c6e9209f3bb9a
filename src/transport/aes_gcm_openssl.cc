#include "transport/aes_gcm.h"
#include "transport/openssl.h"

namespace seqlink::transport {

struct AesGcm::State {
  OpenSslPointer<EVP_CIPHER_CTX> context{EVP_CIPHER_CTX_new()};

  void transform_bytes(bool is_encrypting, const Nonce& nonce, wire::Bytes associated_data,
                       wire::MutableBytes bytes) const {
    auto* data = reinterpret_cast<unsigned char*>(bytes.data());
    int size = 0;
    const bool has_succeeded =
        EVP_CipherInit_ex(context.get(), nullptr, nullptr, nullptr, nonce.data(), is_encrypting ? 1 : 0) ==
            1 &&
        EVP_CipherUpdate(context.get(), nullptr, &size,
                         reinterpret_cast<const unsigned char*>(associated_data.data()),
                         static_cast<int>(associated_data.size())) == 1 &&
        EVP_CipherUpdate(context.get(), data, &size, data, static_cast<int>(bytes.size())) == 1;
    SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
  }

  [[nodiscard]] bool finish_message() const {
    Tag unused;
    int size = 0;
    return EVP_CipherFinal_ex(context.get(), unused.data(), &size) == 1;
  }
};

AesGcm::AesGcm(const Key& key) : state_(std::make_unique<State>()) {
  const int status =
      EVP_EncryptInit_ex(state_->context.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr);
  SEQLINK_ASSERT(status == 1, "{}", take_openssl_error());
}

AesGcm::~AesGcm() = default;

AesGcm::Tag AesGcm::encrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes) {
  state_->transform_bytes(true, nonce, associated_data, bytes);
  Tag tag;
  const bool has_succeeded =
      state_->finish_message() &&
      EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_GET_TAG, sizeof(tag), tag.data()) == 1;
  SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
  return tag;
}

bool AesGcm::decrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes,
                           Tag tag) {
  state_->transform_bytes(false, nonce, associated_data, bytes);
  return EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_SET_TAG, sizeof(tag), tag.data()) == 1 &&
         state_->finish_message();
}

}  // namespace seqlink::transport
