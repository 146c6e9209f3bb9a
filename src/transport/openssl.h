// Ownership and error helpers for OpenSSL.
#pragma once

#include <openssl/core_dispatch.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>

namespace seqlink::transport {

struct OpenSslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_CIPHER_CTX* object) const { EVP_CIPHER_CTX_free(object); }
  void operator()(EVP_MAC* object) const { EVP_MAC_free(object); }
  void operator()(EVP_MAC_CTX* object) const { EVP_MAC_CTX_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

// Empties this thread's error queue and describes its first entry.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "the connection was closed";
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

inline OpenSslPointer<BIO> make_memory_bio(std::string_view text) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(text.empty() ? "" : text.data(), static_cast<int>(text.size())));
}

inline std::string get_bio_text(BIO* bio) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(bio, &data);
  return {data, static_cast<std::size_t>(size)};
}

// These two return null for invalid PEM text.
inline OpenSslPointer<X509> read_certificate(BIO* bio, OSSL_LIB_CTX* library_context = nullptr) {
  X509* certificate = X509_new_ex(library_context, nullptr);
  const bool has_succeeded = PEM_read_bio_X509(bio, &certificate, nullptr, nullptr) != nullptr;
  OpenSslPointer<X509> owner(certificate);  // Some failures free it and set it to null.
  return has_succeeded ? std::move(owner) : nullptr;
}
inline OpenSslPointer<EVP_PKEY> parse_private_key(std::string_view pem) {
  // An empty passphrase keeps OpenSSL from prompting on the terminal for an encrypted key.
  char passphrase = '\0';
  return OpenSslPointer<EVP_PKEY>(
      PEM_read_bio_PrivateKey(make_memory_bio(pem).get(), nullptr, nullptr, &passphrase));
}

}  // namespace seqlink::transport
