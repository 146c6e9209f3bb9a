#include "transport/memory_ssl.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "common/result.h"

namespace seqlink::transport {
namespace {

std::vector<std::byte> take_bio_bytes(BIO* bio) {
  std::vector<std::byte> bytes(BIO_ctrl_pending(bio));
  if (!bytes.empty()) BIO_read(bio, bytes.data(), static_cast<int>(bytes.size()));
  return bytes;
}

}  // namespace

MemorySsl::MemorySsl(SSL_CTX* context) : ssl_(SSL_new(context)) {
  OpenSslPointer<BIO> input(BIO_new(BIO_s_mem()));
  OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  if (!input || !output) ssl_.reset();
  if (!ssl_) return;
  SSL_set_bio(ssl_.get(), input.release(), output.release());
  SSL_set_msg_callback(ssl_.get(), &observe_message);
  SSL_set_msg_callback_arg(ssl_.get(), this);
}

void MemorySsl::observe_message(int is_write, int /*version*/, int content_type, const void* bytes,
                                std::size_t size, SSL* /*ssl*/, void* self) {
  MemorySsl& owner = *static_cast<MemorySsl*>(self);
  // Only errno shows every failed allocation, and libssl clears it before it writes a record, such as the
  // alert for that failure. It reports the record's header here first.
  owner.has_allocation_failed_ |= errno == ENOMEM;
  owner.has_sent_signature_ |= is_write == 1 && content_type == SSL3_RT_HANDSHAKE && size > 0 &&
                               *static_cast<const unsigned char*>(bytes) == SSL3_MT_CERTIFICATE_VERIFY;
}

bool MemorySsl::advance_handshake(std::vector<std::byte>& input, std::vector<std::byte>& output) {
  SSL* ssl = ssl_.get();
  output.clear();
  if (!input.empty() && BIO_write(SSL_get_rbio(ssl), input.data(), static_cast<int>(input.size())) <= 0)
    return false;
  has_allocation_failed_ = errno == ENOMEM;
  const int status = SSL_get_error(ssl, SSL_do_handshake(ssl));
  if (has_allocation_failed_) errno = ENOMEM;
  // Without read-ahead, libssl takes no byte beyond the handshake.
  input = take_bio_bytes(SSL_get_rbio(ssl));
  output = take_bio_bytes(SSL_get_wbio(ssl));
  return status == SSL_ERROR_NONE || status == SSL_ERROR_WANT_READ;
}

Result<std::vector<CertificateInfo>> MemorySsl::describe_verified_chain() const {
  const STACK_OF(X509)* certificates = SSL_get0_verified_chain(ssl_.get());
  std::vector<CertificateInfo> chain(certificates != nullptr ? sk_X509_num(certificates) : 0);
  for (int index = 0; CertificateInfo & certificate : chain)
    certificate = describe_certificate(sk_X509_value(certificates, index++));
  if (chain.empty() || std::ranges::any_of(chain, &std::string::empty, &CertificateInfo::key_fingerprint))
    return make_error(ErrorCode::io_error, "read the verified certificate chain: " + take_openssl_error());
  return chain;
}

bool is_foreign_authority_error(long error) {
  return error == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY || error == X509_V_ERR_CERT_SIGNATURE_FAILURE;
}

}  // namespace seqlink::transport
