// Creates certificates that the library's own authority does not issue.
#pragma once

#include <openssl/x509v3.h>

#include <functional>
#include <map>

#include "common/assert.h"
#include "transport/openssl.h"

namespace seqlink::transport {

// "P-256", "ED25519", "RSA-2048", or "RSA-PSS" with an optional suffix that restricts its digest.
inline OpenSslPointer<EVP_PKEY> create_key(const std::string& type) {
  if (type.starts_with("RSA-PSS")) {
    const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
        EVP_PKEY_CTX_new_from_name(nullptr, "RSA-PSS", nullptr), &EVP_PKEY_CTX_free);
    EVP_PKEY_keygen_init(context.get());
    if (type != "RSA-PSS") {
      EVP_PKEY_CTX_set_rsa_pss_keygen_md_name(context.get(), type.substr(8).c_str(), nullptr);
      EVP_PKEY_CTX_set_rsa_pss_keygen_mgf1_md_name(context.get(), type.substr(8).c_str());
    }
    EVP_PKEY* key = nullptr;
    EVP_PKEY_generate(context.get(), &key);
    return OpenSslPointer<EVP_PKEY>(key);
  }
  return OpenSslPointer<EVP_PKEY>(type.starts_with("RSA-") ? EVP_RSA_gen(std::stoul(type.substr(4)))
                                  : type.starts_with("ED") ? EVP_PKEY_Q_keygen(nullptr, nullptr, type.c_str())
                                                           : EVP_EC_gen(type.c_str()));
}

using Extensions = std::map<int, const char*>;

struct CertificateOptions {
  const EVP_MD* digest = EVP_sha256();
  std::function<void(X509*)> edit_certificate = [](X509*) {};  // Before it is signed.
};

inline void add_attribute(X509_NAME* name, const char* type, const std::string& value, int index = -1) {
  X509_NAME_add_entry_by_txt(name, type, MBSTRING_UTF8, reinterpret_cast<const unsigned char*>(value.c_str()),
                             -1, index, 0);
}

// Valid from an hour ago for two hours. Without an issuer, the certificate is self-signed.
inline CertificateAuthority create_certificate(const std::string& name, const CertificateAuthority* issuer,
                                               const std::string& key_type, const Extensions& extensions = {},
                                               const CertificateOptions& options = {}) {
  const auto key = create_key(key_type);
  const OpenSslPointer<X509> certificate(X509_new());
  X509_set_version(certificate.get(), X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  add_attribute(X509_get_subject_name(certificate.get()), "CN", name);
  const auto parent =
      issuer != nullptr ? read_certificate(make_memory_bio(issuer->certificate_pem).get()) : nullptr;
  const auto parent_key = issuer != nullptr ? parse_private_key(issuer->private_key_pem) : nullptr;
  X509_set_issuer_name(certificate.get(), X509_get_subject_name((parent ? parent : certificate).get()));
  X509_set_pubkey(certificate.get(), key.get());
  X509V3_CTX context;
  X509V3_set_ctx(&context, (parent ? parent : certificate).get(), certificate.get(), nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION> extension(X509V3_EXT_nconf_nid(nullptr, &context, nid, value));
    SEQLINK_ASSERT(extension != nullptr, "extension {}", value);
    X509_add_ext(certificate.get(), extension.get(), -1);
  }
  options.edit_certificate(certificate.get());
  const int signature_size = X509_sign(certificate.get(), (parent ? parent_key : key).get(), options.digest);
  SEQLINK_ASSERT(signature_size > 0, "{}", take_openssl_error());
  const OpenSslPointer<BIO> certificate_pem(BIO_new(BIO_s_mem()));
  const OpenSslPointer<BIO> key_pem(BIO_new(BIO_s_mem()));
  PEM_write_bio_X509(certificate_pem.get(), certificate.get());
  PEM_write_bio_PrivateKey(key_pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return {get_bio_text(certificate_pem.get()), get_bio_text(key_pem.get())};
}

}  // namespace seqlink::transport
