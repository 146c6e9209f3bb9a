// A libssl connection whose bytes pass through memory instead of a socket. One thread at a time may use it,
// inside an OpenSslScope.
#pragma once

#include "transport/openssl.h"

namespace seqlink::transport {

class MemorySsl {
 public:
  // get_ssl is null if an allocation fails.
  explicit MemorySsl(SSL_CTX* context);
  MemorySsl(const MemorySsl&) = delete;
  MemorySsl& operator=(const MemorySsl&) = delete;

  [[nodiscard]] SSL* get_ssl() const { return ssl_.get(); }

  // Removes the handshake's bytes from `input`, and sets `output` to the next flight or to an alert. Returns
  // false after an error, which is then in the thread's error queue. That queue must be empty before the
  // call. As with libcrypto, errno is ENOMEM after a failed allocation.
  [[nodiscard]] bool advance_handshake(std::vector<std::byte>& input, std::vector<std::byte>& output);

  // Whether this side has proved its certificate. A dialer also finishes without that.
  [[nodiscard]] bool has_sent_signature() const { return has_sent_signature_; }
  // From the peer's certificate to its authority. Errors: io_error, if a failed allocation has left a key
  // without the fingerprint that a revocation needs.
  [[nodiscard]] Result<std::vector<CertificateInfo>> describe_verified_chain() const;

 private:
  static void observe_message(int is_write, int version, int content_type, const void* bytes,
                              std::size_t size, SSL* ssl, void* self);

  bool has_allocation_failed_ = false;  // In the current call of advance_handshake.
  bool has_sent_signature_ = false;
  OpenSslPointer<SSL> ssl_;
};

// `error` is a result of X509_verify_cert.
[[nodiscard]] bool is_foreign_authority_error(long error);

}  // namespace seqlink::transport
