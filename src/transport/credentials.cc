#include "seqlink/credentials.h"

#include <fmt/core.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <mutex>

#include "common/file.h"
#include "common/result.h"
#include "seqlink/types.h"
#include "transport/chain_validity.h"
#include "transport/credentials_issuer.h"
#include "transport/openssl.h"

namespace seqlink {
namespace {

using transport::get_bio_text;
using transport::OpenSslPointer;
using transport::retry_openssl_call;

bool add_name_entry(X509* certificate, int nid, std::string_view text) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), nid, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(text.data()),
                                    static_cast<int>(text.size()), -1, 0) == 1;
}

bool add_extension(X509* certificate, X509* issuer, int nid, const char* value) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION> extension(X509V3_EXT_nconf_nid(nullptr, &context, nid, value));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

// Returns a new key and its certificate. Without an issuer, the certificate is a self-signed authority.
Result<CertificateAuthority> create_certificate(std::string_view name, CertificateValidity validity,
                                                X509* issuer, EVP_PKEY* issuer_key) {
  SEQLINK_RETURN_IF_ERROR(validate_name(name));
  const transport::OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  const OpenSslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"));
  const OpenSslPointer<X509> owner(X509_new());
  X509* certificate = owner.get();
  const bool is_authority = issuer == nullptr;
  if (is_authority) {
    issuer = certificate;
    issuer_key = key.get();
  }
  const OpenSslPointer<BIO> certificate_pem(BIO_new(BIO_s_mem()));
  const OpenSslPointer<BIO> key_pem(BIO_new(BIO_s_mem()));
  std::uint64_t serial = 0;
  const bool has_succeeded =
      key && owner && certificate_pem && key_pem &&
      RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), validity.not_before.count()) != nullptr &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), validity.not_after.count()) != nullptr &&
      (!is_authority || add_name_entry(certificate, NID_organizationalUnitName, "seqlink authority")) &&
      add_name_entry(certificate, NID_commonName, name) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(certificate, key.get()) == 1 &&
      add_extension(certificate, issuer, NID_basic_constraints,
                    is_authority ? "critical,CA:TRUE,pathlen:0" : "critical,CA:FALSE") &&
      add_extension(certificate, issuer, NID_key_usage,
                    is_authority ? "critical,keyCertSign" : "critical,digitalSignature") &&
      add_extension(certificate, issuer, NID_subject_key_identifier, "hash") &&
      (is_authority || X509_get0_subject_key_id(issuer) == nullptr ||
       add_extension(certificate, issuer, NID_authority_key_identifier, "keyid")) &&
      X509_sign(certificate, issuer_key, EVP_sha256()) > 0 &&
      PEM_write_bio_X509(certificate_pem.get(), certificate) == 1 &&
      PEM_write_bio_PrivateKey(key_pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1;
  if (!has_succeeded) {
    return make_error(ErrorCode::io_error,
                      fmt::format("create certificate for {}: {}", name, transport::take_openssl_error()));
  }
  return CertificateAuthority{get_bio_text(certificate_pem.get()), get_bio_text(key_pem.get())};
}

Result<void> save_pair(const std::filesystem::path& stem, std::string_view certificate,
                       std::string_view key) {
  SEQLINK_RETURN_IF_ERROR(rewrite_user_file(stem.string() + ".key", key, 0600));
  return rewrite_user_file(stem.string() + ".crt", certificate);
}

Result<CertificateAuthority> load_pair(const std::filesystem::path& stem) {
  auto certificate = read_file(stem.string() + ".crt");
  SEQLINK_RETURN_IF_ERROR(certificate);
  auto key = read_file(stem.string() + ".key");
  SEQLINK_RETURN_IF_ERROR(key);
  return CertificateAuthority{std::move(*certificate), std::move(*key)};
}

Result<void> validate_file_name(std::string_view name) {
  if (name == "ca")
    return make_error(ErrorCode::invalid_argument, "the name \"ca\" is reserved for the authority");
  return validate_name(name);
}

}  // namespace

Result<CertificateAuthority> create_certificate_authority(std::string_view cluster_name,
                                                          CertificateValidity validity) {
  return retry_openssl_call([&] { return create_certificate(cluster_name, validity, nullptr, nullptr); });
}

Result<transport::CredentialsIssuer> transport::create_credentials_issuer(
    const CertificateAuthority& authority, std::string_view remedy) {
  const OpenSslScope scope;
  SEQLINK_RETURN_IF_ERROR(scope);
  const std::shared_ptr<X509> issuer = read_certificate(make_memory_bio(authority.certificate_pem).get());
  const std::shared_ptr<EVP_PKEY> issuer_key = parse_private_key(authority.private_key_pem);
  if (!issuer || !issuer_key || X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "the authority's certificate or key is invalid: " + take_openssl_error());
  }
  // An authority that is not valid yet gives usable certificates later, or now if only the local clock is
  // behind.
  if (const std::time_t expiry_time = get_chain_validity(authority.certificate_pem).expiry_time;
      expiry_time <= std::time(nullptr)) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the authority expired at {}, so peers would refuse its certificates; {}",
                                  format_utc_time(expiry_time), remedy));
  }
  return [issuer, issuer_key, authority_pem = authority.certificate_pem,
          mutex = std::make_shared<std::mutex>()](std::string_view name,
                                                  CertificateValidity validity) -> Result<Credentials> {
    // OpenSSL 3.0 encodes keys under global locks: concurrent calls are no faster, and take more CPU time.
    const std::lock_guard lock(*mutex);
    auto issued = create_certificate(name, validity, issuer.get(), issuer_key.get());
    SEQLINK_RETURN_IF_ERROR(issued);
    return Credentials{authority_pem, std::move(issued->certificate_pem), std::move(issued->private_key_pem)};
  };
}

Result<Credentials> issue_credentials(const CertificateAuthority& authority, std::string_view name,
                                      CertificateValidity validity) {
  return retry_openssl_call([&]() -> Result<Credentials> {
    const auto issuer = transport::create_credentials_issuer(authority, "create a new authority");
    SEQLINK_RETURN_IF_ERROR(issuer);
    return (*issuer)(name, validity);
  });
}

Result<std::vector<CertificateInfo>> describe_certificates(std::string_view pem) {
  return retry_openssl_call([&]() -> Result<std::vector<CertificateInfo>> {
    const transport::OpenSslScope scope;
    SEQLINK_RETURN_IF_ERROR(scope);
    std::vector<CertificateInfo> descriptions;
    for (const auto& certificate : transport::parse_certificates(pem))
      descriptions.push_back(transport::describe_certificate(certificate.get()));
    if (descriptions.empty())
      return make_error(ErrorCode::invalid_argument, "the text holds no PEM certificate");
    return descriptions;
  });
}

Result<void> save_certificate_authority(const std::filesystem::path& directory,
                                        const CertificateAuthority& authority) {
  return save_pair(directory / "ca", authority.certificate_pem, authority.private_key_pem);
}

Result<CertificateAuthority> load_certificate_authority(const std::filesystem::path& directory) {
  return load_pair(directory / "ca");
}

Result<void> save_credentials(const std::filesystem::path& directory, std::string_view name,
                              const Credentials& credentials) {
  SEQLINK_RETURN_IF_ERROR(validate_file_name(name));
  if (read_file(directory / "ca.crt").value_or("") != credentials.ca_certificate_pem) {
    SEQLINK_RETURN_IF_ERROR(rewrite_user_file(directory / "ca.crt", credentials.ca_certificate_pem));
  }
  return save_pair(directory / name, credentials.certificate_pem, credentials.private_key_pem);
}

Result<Credentials> load_credentials(const std::filesystem::path& directory, std::string_view name) {
  SEQLINK_RETURN_IF_ERROR(validate_file_name(name));
  auto authority = read_file(directory / "ca.crt");
  SEQLINK_RETURN_IF_ERROR(authority);
  auto pair = load_pair(directory / name);
  SEQLINK_RETURN_IF_ERROR(pair);
  return Credentials{std::move(*authority), std::move(pair->certificate_pem),
                     std::move(pair->private_key_pem)};
}

}  // namespace seqlink
