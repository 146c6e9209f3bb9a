// These use only a cipher that is never freed, so they need no OpenSslScope.
#include <algorithm>

#include "common/allocation.h"
#include "transport/aes_gcm.h"
#include "transport/openssl_algorithms.h"

namespace seqlink::transport {
namespace {

void transform_parts(EVP_CIPHER_CTX* context, bool is_encrypting, const AesGcm::Nonce& nonce,
                     wire::Bytes associated_data, AesGcm::Parts parts) {
  const auto update_cipher = [&](const AesGcm::Part& part) {
    int size = 0;
    return part.input.empty() ||
           EVP_CipherUpdate(context, reinterpret_cast<unsigned char*>(part.output), &size,
                            reinterpret_cast<const unsigned char*>(part.input.data()),
                            static_cast<int>(part.input.size())) == 1;
  };
  const bool has_succeeded =
      EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), is_encrypting ? 1 : 0) == 1 &&
      update_cipher({associated_data, nullptr}) && std::ranges::all_of(parts, update_cipher);
  SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
}

bool finish_message(EVP_CIPHER_CTX* context) {
  AesGcm::Tag unused;
  int size = 0;
  return EVP_CipherFinal_ex(context, unused.data(), &size) == 1;
}

}  // namespace

void AesGcm::create_context(const Key& key) {
  // With a fixed algorithm and key size, only an allocation can fail.
  while (true) {
    context_.reset(EVP_CIPHER_CTX_new());
    if (context_ &&
        EVP_EncryptInit_ex(context_.get(), get_aes_gcm_cipher(), nullptr, key.data(), nullptr) == 1)
      return;
    handle_allocation_failure();
  }
}

AesGcm::Tag AesGcm::encrypt_with_openssl(const Nonce& nonce, wire::Bytes associated_data,
                                         AesGcm::Parts parts) const {
  transform_parts(context_.get(), true, nonce, associated_data, parts);
  Tag tag;
  const bool has_succeeded =
      finish_message(context_.get()) &&
      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof(tag), tag.data()) == 1;
  SEQLINK_ASSERT(has_succeeded, "{}", take_openssl_error());
  return tag;
}

bool AesGcm::decrypt_with_openssl(const Nonce& nonce, wire::Bytes associated_data, AesGcm::Parts parts,
                                  Tag tag) const {
  transform_parts(context_.get(), false, nonce, associated_data, parts);
  return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof(tag), tag.data()) == 1 &&
         finish_message(context_.get());
}

}  // namespace seqlink::transport
