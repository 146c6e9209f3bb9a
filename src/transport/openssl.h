// Ownership and error helpers for OpenSSL.
#pragma once

#include <openssl/err.h>
#include <openssl/pem.h>

#include <cerrno>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/allocation.h"
#include "seqlink/credentials.h"

namespace seqlink::transport {

// Every use of OpenSSL's global state is inside a scope, which may be nested.
//
// If the host process has initialized OpenSSL before this library, exit() frees that state while library
// threads and the destructors of globals still run. That cleanup waits for the open scopes, and later scopes
// are false.
//
// fork() also waits for the open scopes, so that the child inherits none of OpenSSL's locks.
class OpenSslScope {
 public:
  OpenSslScope();
  OpenSslScope(const OpenSslScope&) = delete;
  OpenSslScope& operator=(const OpenSslScope&) = delete;
  ~OpenSslScope();

  explicit operator bool() const { return is_usable_; }
  // From then on, calls in a scope that is still open can fail with misleading errors.
  [[nodiscard]] static bool is_cleanup_waiting();
  // With operator bool, this makes a scope an argument for SEQLINK_RETURN_IF_ERROR.
  [[nodiscard]] static Error error();

 private:
  bool is_usable_;
};

struct OpenSslDeleter {
  template <typename T>
  void operator()(T* object) const {
    if (const OpenSslScope scope; scope) free_object(object);
  }

  static void free_object(BIO* object) { BIO_free(object); }
  static void free_object(EVP_CIPHER_CTX* object) { EVP_CIPHER_CTX_free(object); }
  static void free_object(EVP_PKEY* object) { EVP_PKEY_free(object); }
  static void free_object(SSL* object);
  static void free_object(SSL_CTX* object);
  static void free_object(X509* object) { X509_free(object); }
  static void free_object(X509_EXTENSION* object) { X509_EXTENSION_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

// For the end of a library thread. OpenSSL would otherwise free that state outside of any scope.
void release_openssl_thread_state();

// Allocates and frees more than OpenSSL needs to initialize itself and to create a key or a TLS context.
void wait_for_openssl_memory();

// Repeats `function` until no allocation fails during it. Only errno shows that: OpenSSL reports many such
// failures as invalid input, and ignores others. It does not recover from some, so the memory comes first.
//
// The attempts are limited, because malloc also sets errno if it succeeds by its second method. It does so in
// each call of a thread whose arena, of 64 MiB, does not fit below RLIMIT_AS.
template <typename Function>
auto retry_openssl_call(const Function& function) {
  const int previous_error = errno;
  constexpr int kMaxAttemptCountOnSuccess = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    wait_for_openssl_memory();
    errno = 0;
    auto result = function();
    if (std::exchange(errno, previous_error) != ENOMEM) return result;
    if (attempt_count >= (result ? kMaxAttemptCountOnSuccess : kReservePartCount)) return result;
    handle_allocation_failure();
  }
}

// Empties this thread's error queue and describes its first entry.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "OpenSSL gave no cause";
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
inline OpenSslPointer<X509> read_certificate(BIO* bio) {
  return OpenSslPointer<X509>(PEM_read_bio_X509(bio, nullptr, nullptr, nullptr));
}
inline OpenSslPointer<EVP_PKEY> parse_private_key(std::string_view pem) {
  // An empty passphrase keeps OpenSSL from prompting on the terminal for an encrypted key.
  char passphrase = '\0';
  return OpenSslPointer<EVP_PKEY>(
      PEM_read_bio_PrivateKey(make_memory_bio(pem).get(), nullptr, nullptr, &passphrase));
}

// The certificates in `pem`, up to the first invalid one.
[[nodiscard]] std::vector<OpenSslPointer<X509>> parse_certificates(std::string_view pem);
[[nodiscard]] CertificateInfo describe_certificate(const X509* certificate);

}  // namespace seqlink::transport
