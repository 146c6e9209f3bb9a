#include "common/allocation.h"
#include "transport/aes_gcm.h"
#include "transport/openssl.h"
#include "transport/tls_provider.h"

namespace seqlink::transport {
namespace {

// It uses only the library's own OpenSSL context, which is never freed, so it needs no OpenSslScope.
class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) {
    // With a fixed algorithm and key size, only an allocation can fail.
    while (!context_ ||
           EVP_EncryptInit_ex(context_.get(), get_aes_gcm_cipher(), nullptr, key.data(), nullptr) != 1) {
      handle_allocation_failure();
      context_.reset(EVP_CIPHER_CTX_new());
    }
  }

  Tag encrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes) override {
    transform_bytes(true, nonce, associated_data, bytes);
    Tag tag;
    const bool has_succeeded = finish_message() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG,
                                                                       sizeof(tag), tag.data()) == 1;
    SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
    return tag;
  }

  bool decrypt_bytes(const Nonce& nonce, wire::Bytes associated_data, wire::MutableBytes bytes,
                     Tag tag) override {
    transform_bytes(false, nonce, associated_data, bytes);
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof(tag), tag.data()) == 1 &&
           finish_message();
  }

 private:
  void transform_bytes(bool is_encrypting, const Nonce& nonce, wire::Bytes associated_data,
                       wire::MutableBytes bytes) const {
    auto* data = reinterpret_cast<unsigned char*>(bytes.data());
    int size = 0;
    const bool has_succeeded =
        EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), is_encrypting ? 1 : 0) ==
            1 &&
        EVP_CipherUpdate(context_.get(), nullptr, &size,
                         reinterpret_cast<const unsigned char*>(associated_data.data()),
                         static_cast<int>(associated_data.size())) == 1 &&
        EVP_CipherUpdate(context_.get(), data, &size, data, static_cast<int>(bytes.size())) == 1;
    SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
  }

  [[nodiscard]] bool finish_message() const {
    Tag unused;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), unused.data(), &size) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new()};
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create_with_openssl(const Key& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace seqlink::transport
