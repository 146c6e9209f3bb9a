#include "transport/certificate_verifier.h"

#include <openssl/x509v3.h>

#include "common/result.h"
#include "transport/tls_provider.h"

namespace seqlink::transport {
namespace {

constexpr int kSecurityLevel = 2;  // OpenSSL's name for kMinSecurityBits.

// One run of X509_verify_cert, with the parameters that libssl gives it.
class PathValidation {
 public:
  // Without `now`, it ignores the validity periods. `certificates` must outlive it.
  PathValidation(X509_STORE* store, std::span<const OpenSslPointer<X509>> certificates, TlsRole role,
                 std::optional<std::chrono::sys_seconds> now)
      : untrusted_(sk_X509_new_null()), context_(X509_STORE_CTX_new_ex(get_tls_library_context(), nullptr)) {
    const auto add_untrusted = [&](const auto& entry) {
      return sk_X509_push(untrusted_.get(), entry.get()) > 0;
    };
    if (!untrusted_ || !context_ || !std::ranges::all_of(certificates, add_untrusted) ||
        X509_STORE_CTX_init(context_.get(), store, certificates.front().get(), untrusted_.get()) != 1 ||
        X509_STORE_CTX_set_default(context_.get(), role == TlsRole::dialer ? "ssl_client" : "ssl_server") !=
            1)
      return;
    X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(context_.get());
    X509_VERIFY_PARAM_set_auth_level(parameters, kSecurityLevel);
    if (now) {
      X509_VERIFY_PARAM_set_time(parameters, now->time_since_epoch().count());
    } else {
      X509_VERIFY_PARAM_set_flags(parameters, X509_V_FLAG_NO_CHECK_TIME);
    }
    if (X509_verify_cert(context_.get()) == 1) {
      error_ = X509_V_OK;
    } else if (const int error = X509_STORE_CTX_get_error(context_.get()); error != X509_V_OK) {
      error_ = error;
    }
  }

  // X509_V_ERR_UNSPECIFIED means that OpenSSL failed before it reached a verdict.
  [[nodiscard]] int get_error() const { return error_; }
  [[nodiscard]] const X509* get_refused_certificate() const {
    return X509_STORE_CTX_get_current_cert(context_.get());
  }
  [[nodiscard]] const STACK_OF(X509) * get_chain() const { return X509_STORE_CTX_get0_chain(context_.get()); }

  [[nodiscard]] std::vector<CertificateInfo> describe_chain() const {
    std::vector<CertificateInfo> chain(static_cast<std::size_t>(sk_X509_num(get_chain())));
    for (int index = 0; CertificateInfo & certificate : chain)
      certificate = describe_certificate(sk_X509_value(get_chain(), index++));
    return chain;
  }

 private:
  struct StackDeleter {
    void operator()(STACK_OF(X509) * stack) const { sk_X509_free(stack); }
  };

  std::unique_ptr<STACK_OF(X509), StackDeleter> untrusted_;
  OpenSslPointer<X509_STORE_CTX> context_;
  int error_ = X509_V_ERR_UNSPECIFIED;
};

bool is_foreign_authority_error(int error) {
  return error == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY || error == X509_V_ERR_CERT_SIGNATURE_FAILURE;
}

std::string describe_own_chain_error(const PathValidation& validation, TlsRole role) {
  const int error = validation.get_error();
  if (error == X509_V_ERR_UNSPECIFIED || validation.get_refused_certificate() == nullptr)
    return take_openssl_error();
  const char* cause = X509_verify_cert_error_string(error);
  if (is_foreign_authority_error(error) || error == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN)
    return fmt::format("the certificate is not from the given authority: {}", cause);
  const std::string name = describe_certificate(validation.get_refused_certificate()).name;
  if (error != X509_V_ERR_INVALID_PURPOSE) return fmt::format("certificate \"{}\": {}", name, cause);
  return fmt::format(
      "the key usage of certificate \"{}\" does not allow {}; dials need clientAuth, and a listener needs "
      "serverAuth",
      name, role == TlsRole::dialer ? "clientAuth" : "serverAuth");
}

TlsAlert select_alert(int error) {
  switch (error) {
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return TlsAlert::certificate_expired;
    case X509_V_ERR_CERT_SIGNATURE_FAILURE:
      return TlsAlert::decrypt_error;
    case X509_V_ERR_INVALID_PURPOSE:
      return TlsAlert::unsupported_certificate;
    case X509_V_ERR_OUT_OF_MEM:
      return TlsAlert::internal_error;
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_INVALID_CA:
    case X509_V_ERR_PATH_LENGTH_EXCEEDED:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT:
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
    case X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE:
      return TlsAlert::unknown_ca;
    default:
      return TlsAlert::bad_certificate;
  }
}

tl::unexpected<TlsFailure> make_peer_chain_failure(int error) {
  if (error == X509_V_ERR_UNSPECIFIED)
    return make_tls_failure(TlsAlert::internal_error,
                            "verify the peer's certificate: " + take_openssl_error());
  return tl::unexpected(TlsFailure{
      select_alert(error),
      {ErrorCode::permission_denied,
       fmt::format("the peer's certificate was refused: {}{}", X509_verify_cert_error_string(error),
                   is_foreign_authority_error(error) ? " (the peer may belong to another cluster)" : "")}});
}

// Returns null unless `bytes` are exactly one certificate.
OpenSslPointer<X509> decode_certificate(wire::Bytes bytes) {
  X509* certificate = X509_new_ex(get_tls_library_context(), nullptr);
  const unsigned char* position = get_unsigned_data(bytes);
  const bool has_succeeded =
      certificate != nullptr && d2i_X509(&certificate, &position, std::ssize(bytes)) != nullptr;
  OpenSslPointer<X509> owner(certificate);  // Some failures free it and set it to null.
  return has_succeeded && position == get_unsigned_data(bytes) + bytes.size() ? std::move(owner) : nullptr;
}

TlsExpected<VerifiedPeer> verify_with_openssl(X509_STORE* store, std::span<const wire::Bytes> encodings,
                                              TlsRole peer_role, std::chrono::sys_seconds now) {
  ERR_clear_error();
  std::vector<OpenSslPointer<X509>> certificates;
  for (const wire::Bytes encoding : encodings) {
    if (!certificates.emplace_back(decode_certificate(encoding)))
      return make_tls_failure(TlsAlert::bad_certificate, "the peer's certificate is not valid X.509");
  }
  const PathValidation validation(store, certificates, peer_role, now);
  if (validation.get_error() != X509_V_OK) return make_peer_chain_failure(validation.get_error());
  std::vector<CertificateInfo> chain = validation.describe_chain();
  OpenSslPointer<EVP_PKEY> key(X509_get_pubkey(certificates.front().get()));
  // A revocation would miss a key without a fingerprint.
  if (!key || std::ranges::any_of(chain, &std::string::empty, &CertificateInfo::key_fingerprint))
    return make_tls_failure(TlsAlert::internal_error, "read the peer's public key: " + take_openssl_error());
  return VerifiedPeer{std::move(chain), SignatureKey::import_public_key(std::move(key))};
}

}  // namespace

Result<void> CertificateVerifier::set_authorities(std::span<const OpenSslPointer<X509>> authorities) {
  store_.reset(X509_STORE_new());
  const auto add_authority = [&](const auto& entry) {
    // OpenSSL decodes the extensions once, and keeps a failure. Here the caller can still start again.
    X509_check_purpose(entry.get(), -1, 0);
    return X509_STORE_add_cert(store_.get(), entry.get()) == 1;
  };
  if (store_ && std::ranges::all_of(authorities, add_authority)) return {};
  return make_error(ErrorCode::invalid_argument, "ca_certificate_pem: " + take_openssl_error());
}

Result<void> CertificateVerifier::set_own_chain(std::span<const OpenSslPointer<X509>> certificates,
                                                bool is_client) {
  const PathValidation as_dialer(store_.get(), certificates, TlsRole::dialer, std::nullopt);
  if (as_dialer.get_error() != X509_V_OK)
    return make_error(ErrorCode::invalid_argument, describe_own_chain_error(as_dialer, TlsRole::dialer));
  const PathValidation as_acceptor(store_.get(), certificates, TlsRole::acceptor, std::nullopt);
  if (as_acceptor.get_error() != X509_V_OK && !is_client)
    return make_error(ErrorCode::invalid_argument, describe_own_chain_error(as_acceptor, TlsRole::acceptor));

  verified_chain_ = as_dialer.describe_chain();
  is_template_valid_for_acceptors_ = as_acceptor.get_error() == X509_V_OK;
  if (std::ranges::none_of(verified_chain_, &std::string::empty, &CertificateInfo::key_fingerprint))
    template_ = CertificateTemplate::create(encode_certificates(certificates), as_dialer.get_chain());
  return {};
}

TlsExpected<VerifiedPeer> CertificateVerifier::verify_peer_chain(std::span<const wire::Bytes> certificates,
                                                                 TlsRole peer_role,
                                                                 std::chrono::sys_seconds now) const {
  const bool has_template = template_ && (peer_role == TlsRole::dialer || is_template_valid_for_acceptors_);
  auto match = has_template ? template_->match_chain(certificates, now) : std::nullopt;
  if (!match) return verify_with_openssl(store_.get(), certificates, peer_role, now);
  VerifiedPeer peer{verified_chain_, SignatureKey(std::move(match->key))};
  peer.chain.front() = std::move(match->certificate);
  return peer;
}

}  // namespace seqlink::transport
