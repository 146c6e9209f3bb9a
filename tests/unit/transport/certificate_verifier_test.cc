// CertificateVerifier, with and without its template, gives the verdicts of plain X509_verify_cert.
#include <random>

#include "transport/tls_provider.h"
#include "unit/transport/setup_fixture.h"
#include "unit/transport/test_certificates.h"

namespace seqlink::transport {
namespace {

using Chain = std::vector<std::vector<std::byte>>;
using namespace std::chrono_literals;
using std::chrono::sys_seconds;

const Extensions kAuthorityExtensions{{NID_basic_constraints, "critical,CA:TRUE"},
                                      {NID_subject_key_identifier, "hash"}};
const Extensions kLeafExtensions{{NID_basic_constraints, "critical,CA:FALSE"},
                                 {NID_key_usage, "critical,digitalSignature"},
                                 {NID_subject_key_identifier, "hash"},
                                 {NID_authority_key_identifier, "keyid"}};

Extensions set_extension(Extensions extensions, int nid, const char* value) {
  extensions[nid] = value;
  return extensions;
}

Chain encode_chain(const std::string& pem) { return encode_certificates(parse_certificates(pem, nullptr)); }

std::string describe_chain(const std::vector<CertificateInfo>& chain) {
  std::string text = "accepted";
  for (const CertificateInfo& entry : chain)
    text += fmt::format(" {} {} {}", entry.name, entry.key_fingerprint,
                        entry.expires_at.time_since_epoch().count());
  return text;
}

class CertificateVerifierTest : public testing::Test {
 protected:
  // The credentials of the verifying process. `own_pem` is for the name "own".
  void set_credentials(const std::string& authorities_pem, const std::string& own_pem) {
    authorities_pem_ = authorities_pem;
    verifier_.emplace();
    unwrap_result(verifier_->set_authorities(parse_certificates(authorities_pem, get_tls_library_context())));
    unwrap_result(verifier_->set_own_chain(parse_certificates(own_pem, get_tls_library_context()), true));
  }

  // Returns OpenSSL's verdict, which the verifier must share.
  std::string compare_verdicts(const Chain& chain, TlsRole role, sys_seconds time) const {
    const std::string expected = verify_with_default_context(chain, role, time);
    const auto peer =
        verifier_->verify_peer_chain(std::vector<wire::Bytes>(chain.begin(), chain.end()), role, time);
    EXPECT_THAT(peer ? describe_chain(peer->chain) : peer.error().error.message, HasSubstr(expected));
    return expected;
  }

  // In both roles and at several times. Returns the present verdict for an acceptor.
  std::string compare_verdicts(const std::string& pem) const {
    const Chain chain = encode_chain(pem);
    for (const TlsRole role : {TlsRole::dialer, TlsRole::acceptor}) {
      for (const auto offset : {-120min, -45min, 0min, 45min, 120min})
        compare_verdicts(chain, role, now + offset);
    }
    return compare_verdicts(chain, TlsRole::acceptor, now);
  }

  [[nodiscard]] std::string issue_leaf(const std::string& name,
                                       const Extensions& extensions = kLeafExtensions,
                                       const CertificateOptions& options = {}) const {
    return create_certificate(name, &root, "P-256", extensions, options).certificate_pem;
  }

  [[nodiscard]] CertificateOptions make_validity(std::chrono::seconds start, std::chrono::seconds end) const {
    return {.edit_certificate = [=, this](X509* certificate) {
      ASN1_TIME_set(X509_getm_notBefore(certificate), (now + start).time_since_epoch().count());
      ASN1_TIME_set(X509_getm_notAfter(certificate), (now + end).time_since_epoch().count());
    }};
  }

  const OpenSslScope scope;
  const sys_seconds now = get_wall_time();
  CertificateAuthority root = create_certificate("root", nullptr, "P-256", kAuthorityExtensions);

 private:
  [[nodiscard]] std::string verify_with_default_context(const Chain& chain, TlsRole role,
                                                        sys_seconds time) const {
    const OpenSslPointer<X509_STORE> store(X509_STORE_new());
    for (const auto& authority : parse_certificates(authorities_pem_, nullptr))
      X509_STORE_add_cert(store.get(), authority.get());
    const auto free_stack = [](STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); };
    const std::unique_ptr<STACK_OF(X509), decltype(free_stack)> certificates(sk_X509_new_null());
    for (const std::vector<std::byte>& bytes : chain) {
      const unsigned char* position = get_unsigned_data(bytes);
      X509* certificate = d2i_X509(nullptr, &position, std::ssize(bytes));
      if (certificate != nullptr) sk_X509_push(certificates.get(), certificate);
      if (certificate == nullptr || position != get_unsigned_data(bytes) + bytes.size())
        return "not valid X.509";
    }
    const OpenSslPointer<X509_STORE_CTX> context(X509_STORE_CTX_new());
    X509_STORE_CTX_init(context.get(), store.get(), sk_X509_value(certificates.get(), 0), certificates.get());
    X509_STORE_CTX_set_purpose(context.get(),
                               role == TlsRole::dialer ? X509_PURPOSE_SSL_CLIENT : X509_PURPOSE_SSL_SERVER);
    X509_STORE_CTX_set_time(context.get(), 0, time.time_since_epoch().count());
    X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(context.get()), 2);
    if (X509_verify_cert(context.get()) != 1) {
      const int error = X509_STORE_CTX_get_error(context.get());
      return error == X509_V_ERR_UNSPECIFIED
                 ? "verify the peer's certificate"
                 : std::string("refused: ") + X509_verify_cert_error_string(error);
    }
    const STACK_OF(X509)* verified_chain = X509_STORE_CTX_get0_chain(context.get());
    std::vector<CertificateInfo> descriptions(sk_X509_num(verified_chain));
    for (int index = 0; CertificateInfo & description : descriptions)
      description = describe_certificate(sk_X509_value(verified_chain, index++));
    return describe_chain(descriptions);
  }

  std::string authorities_pem_;
  std::optional<CertificateVerifier> verifier_;
};

// Without this, the other tests could pass by comparing OpenSSL with itself.
TEST_F(CertificateVerifierTest, TemplateMatchesTheCertificatesOfOneAuthority) {
  const auto is_match = [&](const CertificateAuthority& authority, const std::string& own_pem,
                            const std::string& pem) {
    const auto chain = parse_certificates(own_pem + authority.certificate_pem, nullptr);
    const auto free_stack = [](STACK_OF(X509) * stack) { sk_X509_free(stack); };
    const std::unique_ptr<STACK_OF(X509), decltype(free_stack)> stack(sk_X509_new_null());
    for (const auto& certificate : chain) sk_X509_push(stack.get(), certificate.get());
    const auto certificate_template = CertificateTemplate::create(encode_chain(own_pem), stack.get());
    const Chain peer_chain = encode_chain(pem);
    return certificate_template && certificate_template->match_chain(
                                       std::vector<wire::Bytes>(peer_chain.begin(), peer_chain.end()), now);
  };
  EXPECT_TRUE(is_match(root, issue_leaf("own"), issue_leaf("daemon.1")));
  EXPECT_TRUE(is_match(root, issue_leaf("own", {}), issue_leaf("daemon.1", {})));
  const CertificateAuthority authority = unwrap_result(create_certificate_authority("test"));
  const std::string own_pem = unwrap_result(issue_credentials(authority, "own")).certificate_pem;
  // The sizes of the serial number and of the signature vary.
  for (std::size_t size = 1; size <= 64; ++size) {
    const CertificateValidity validity{.not_after = std::chrono::years(size)};
    EXPECT_TRUE(is_match(
        authority, own_pem,
        unwrap_result(issue_credentials(authority, std::string(size, 'x'), validity)).certificate_pem));
  }
}

TEST_F(CertificateVerifierTest, AgreesOnLeavesThatDifferFromTheOwnOne) {
  set_credentials(root.certificate_pem, issue_leaf("own"));
  EXPECT_THAT(compare_verdicts(issue_leaf("daemon.1")), HasSubstr("accepted daemon.1"));
  for (const char* name : {"root", "ROOT", "own", "a b", "\xc3\xa4"}) compare_verdicts(issue_leaf(name));
  const auto compare_extension = [&](int nid, const char* value) {
    return compare_verdicts(issue_leaf("daemon.1", set_extension(kLeafExtensions, nid, value)));
  };
  EXPECT_THAT(compare_extension(NID_ext_key_usage, "clientAuth"), HasSubstr("purpose"));
  EXPECT_THAT(compare_extension(NID_key_usage, "critical,cRLSign"), HasSubstr("purpose"));
  EXPECT_THAT(compare_extension(NID_netscape_comment, "critical,text"),
              HasSubstr("unhandled critical extension"));
  EXPECT_THAT(compare_extension(NID_subject_alt_name, "DNS:a.example"), HasSubstr("accepted"));
  EXPECT_THAT(compare_verdicts(issue_leaf("daemon.1", kLeafExtensions, {.digest = EVP_sha1()})),
              HasSubstr("too weak"));
  EXPECT_THAT(
      compare_verdicts(create_certificate("daemon.1", &root, "RSA-1024", kLeafExtensions).certificate_pem),
      HasSubstr("too weak"));
  const auto impostor = create_certificate("root", nullptr, "P-256", kAuthorityExtensions);
  EXPECT_THAT(compare_verdicts(create_certificate("daemon.1", &impostor, "P-256").certificate_pem),
              HasSubstr("signature failure"));
  EXPECT_THAT(compare_verdicts(impostor.certificate_pem), HasSubstr("self-signed"));
}

TEST_F(CertificateVerifierTest, AgreesAtTheBoundsOfEachValidityPeriod) {
  root = create_certificate("root", nullptr, "P-256", kAuthorityExtensions, make_validity(-20s, 20s));
  set_credentials(root.certificate_pem, issue_leaf("own"));
  for (const auto bound : {10s, 30s}) {
    const Chain chain = encode_chain(issue_leaf("daemon.1", kLeafExtensions, make_validity(-bound, bound)));
    std::set<std::string> verdicts;
    for (auto offset = -32s; offset <= 32s; ++offset)
      verdicts.insert(compare_verdicts(chain, TlsRole::dialer, now + offset));
    EXPECT_EQ(verdicts.size(), 3);
  }
}

TEST_F(CertificateVerifierTest, AgreesOnAnAuthorityWhoseValidityHasNoSeconds) {
  root = create_certificate("root", nullptr, "P-256", kAuthorityExtensions,
                            {.edit_certificate = [](X509* certificate) {
                              ASN1_UTCTIME_set_string(X509_getm_notAfter(certificate), "4901010000Z");
                            }});
  set_credentials(root.certificate_pem, issue_leaf("own"));
  EXPECT_THAT(compare_verdicts(issue_leaf("daemon.1")), HasSubstr("format error"));
}

TEST_F(CertificateVerifierTest, AgreesOnAPurposeThatTheOwnCertificateLacks) {
  const Extensions extensions = set_extension(kLeafExtensions, NID_ext_key_usage, "clientAuth");
  set_credentials(root.certificate_pem, issue_leaf("own", extensions));
  EXPECT_THAT(compare_verdicts(issue_leaf("daemon.1", extensions)), HasSubstr("purpose"));
}

TEST_F(CertificateVerifierTest, AgreesOnNameConstraints) {
  root = create_certificate(
      "root", nullptr, "P-256",
      set_extension(kAuthorityExtensions, NID_name_constraints, "critical,excluded;DNS:evil.example"));
  set_credentials(root.certificate_pem, issue_leaf("own"));
  EXPECT_THAT(compare_verdicts(issue_leaf("daemon.example")), HasSubstr("accepted"));
  EXPECT_THAT(compare_verdicts(issue_leaf("evil.example")), HasSubstr("excluded subtree"));
}

TEST_F(CertificateVerifierTest, AgreesOnWhichCommonNameCounts) {
  const CertificateOptions two_names{.edit_certificate = [](X509* certificate) {
    add_attribute(X509_get_subject_name(certificate), "CN", "own", 0);
  }};
  for (const CertificateOptions& own_options : {two_names, CertificateOptions()}) {
    set_credentials(root.certificate_pem, issue_leaf("own", kLeafExtensions, own_options));
    EXPECT_THAT(compare_verdicts(issue_leaf("admin.0", kLeafExtensions, two_names)),
                HasSubstr("accepted own"));
  }
}

TEST_F(CertificateVerifierTest, AgreesOnALeafWithTheSubjectOfItsIssuer) {
  set_credentials(root.certificate_pem, issue_leaf("own", {}));
  EXPECT_THAT(compare_verdicts(issue_leaf("ROOT", {})), HasSubstr("self-signed"));
}

TEST_F(CertificateVerifierTest, AgreesOnIntermediates) {
  const auto intermediate = create_certificate(
      "middle", &root, "P-256",
      set_extension(kAuthorityExtensions, NID_basic_constraints, "critical,CA:TRUE,pathlen:0"),
      make_validity(-30min, 30min));
  const auto issue_below = [](const CertificateAuthority& issuer, const std::string& name) {
    return create_certificate(name, &issuer, "P-256", kLeafExtensions).certificate_pem;
  };
  const std::string& middle_pem = intermediate.certificate_pem;
  set_credentials(root.certificate_pem, issue_below(intermediate, "own") + middle_pem);
  for (const char* name : {"daemon.1", "middle", "root"})
    compare_verdicts(issue_below(intermediate, name) + middle_pem);
  EXPECT_THAT(compare_verdicts(issue_below(intermediate, "daemon.1")),
              HasSubstr("unable to get local issuer"));
  const auto lower = create_certificate("lower", &intermediate, "P-256", kAuthorityExtensions);
  EXPECT_THAT(compare_verdicts(issue_below(lower, "daemon.1") + lower.certificate_pem + middle_pem),
              HasSubstr("path length"));
  const auto leaf = create_certificate("daemon.2", &root, "P-256", kLeafExtensions);
  EXPECT_THAT(compare_verdicts(issue_below(leaf, "daemon.1") + leaf.certificate_pem), HasSubstr("refused"));
}

TEST_F(CertificateVerifierTest, AgreesOnAnAuthorityThatWasRenewedWithItsKey) {
  const auto renew_root = [&](std::chrono::seconds start, std::chrono::seconds end) {
    const auto key = parse_private_key(root.private_key_pem);
    return create_certificate("root", &root, "P-256", {{NID_basic_constraints, "critical,CA:TRUE"}},
                              {.edit_certificate =
                                   [&](X509* certificate) {
                                     X509_set_pubkey(certificate, key.get());
                                     make_validity(start, end).edit_certificate(certificate);
                                   }})
        .certificate_pem;
  };
  const std::string earlier = renew_root(-50min, 10min);
  const std::string later = renew_root(-10min, 50min);
  for (const std::string& authorities : {earlier + later, later + earlier}) {
    set_credentials(authorities, issue_leaf("own"));
    EXPECT_THAT(compare_verdicts(issue_leaf("daemon.1")), HasSubstr("accepted"));
  }
}

// The authority signs each altered certificate, so the signature does not decide.
TEST_F(CertificateVerifierTest, AgreesOnEachAlteredByteOfASignedCertificate) {
  set_credentials(root.certificate_pem, issue_leaf("own"));
  const auto root_key = P256Key::import_private_key(parse_private_key(root.private_key_pem).get());
  // One inverted bit makes its first byte a padding.
  const auto set_serial_number = [](X509* certificate) {
    ASN1_INTEGER_set(X509_get_serialNumber(certificate), 0x100);
  };
  const std::vector<std::byte> original =
      encode_chain(issue_leaf("daemon.1", kLeafExtensions, {.edit_certificate = set_serial_number}))[0];
  TlsReader reader(original);
  reader.read_bytes(6);  // Both outer sequences have a size of two bytes.
  const std::size_t signed_size = 4 + reader.read_vector(2).size();
  const wire::Bytes algorithm = reader.read_bytes(12);
  std::mt19937 random(1);
  std::size_t accepted_count = 0;
  for (std::size_t offset = 0; offset < signed_size; ++offset) {
    for (const unsigned long mask : {1UL, 0x80UL, 1 + random() % 255}) {
      std::vector<std::byte> signed_part(original.begin() + 4,
                                         original.begin() + 4 + static_cast<std::ptrdiff_t>(signed_size));
      signed_part[offset] ^= static_cast<std::byte>(mask);
      Chain chain(1);
      TlsWriter writer(chain[0]);
      writer.write_integer(2, 0x3082);
      writer.write_nested_vector(2, [&] {
        writer.write_bytes(signed_part);
        writer.write_bytes(algorithm);
        writer.write_integer(1, 0x03);
        writer.write_nested_vector(1, [&] {
          writer.write_integer(1, 0);
          writer.write_bytes(root_key->sign_message(signed_part));
        });
      });
      SCOPED_TRACE(fmt::format("offset {} mask {}", offset, mask));
      accepted_count += compare_verdicts(chain, TlsRole::dialer, now).starts_with("accepted") ? 1 : 0;
    }
  }
  EXPECT_GT(accepted_count, 60);  // The subject key identifier alone has 20 bytes.
}

}  // namespace
}  // namespace seqlink::transport
