// TlsHandshake in both roles against a libssl peer with other settings or certificates.
#include <openssl/ssl.h>

#include "unit/transport/setup_fixture.h"
#include "unit/transport/test_certificates.h"

namespace seqlink::transport {
namespace {

enum class TlsRole { dialer, acceptor };

using ConfigureContext = std::function<void(SSL_CTX*)>;

class LibsslPeer {
 public:
  // Without `configure_context`, it has OpenSSL's defaults, which include the middlebox compatibility mode.
  LibsslPeer(const Credentials& credentials, TlsRole role, const ConfigureContext& configure_context) {
    const OpenSslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()));
    SSL_CTX* context = owner.get();
    SSL_CTX_set_security_level(context, 0);  // It may present a weak certificate.
    const auto chain = parse_certificates(credentials.certificate_pem);
    if (!chain.empty()) {
      EXPECT_EQ(SSL_CTX_use_cert_and_key(context, chain[0].get(),
                                         parse_private_key(credentials.private_key_pem).get(), nullptr, 1),
                1);
    }
    for (std::size_t index = 1; index < chain.size(); ++index)
      SSL_CTX_add1_chain_cert(context, chain[index].get());
    for (const auto& authority : parse_certificates(credentials.ca_certificate_pem))
      X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get());
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set1_groups_list(context, "X25519:P-256");
    SSL_CTX_set_alpn_protos(context, kProtocols.data(), kProtocols.size());
    SSL_CTX_set_alpn_select_cb(context, &select_protocol, nullptr);
    if (configure_context) configure_context(context);
    ssl_.reset(SSL_new(context));
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (role == TlsRole::dialer ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
  }

  // Returns its answer.
  std::string process_input(wire::Bytes input) {
    BIO_write(SSL_get_rbio(ssl_.get()), input.data(), static_cast<int>(input.size()));
    ERR_clear_error();
    char byte = 0;
    // A read runs the handshake, and then receives an alert that follows it.
    if (error.empty() && SSL_get_error(ssl_.get(), SSL_read(ssl_.get(), &byte, 1)) == SSL_ERROR_SSL)
      error = take_openssl_error();
    std::string output = get_bio_text(SSL_get_wbio(ssl_.get()));
    BIO_reset(SSL_get_wbio(ssl_.get()));
    return output;
  }

  [[nodiscard]] std::string export_keys() const {
    constexpr std::string_view kLabel = "EXPERIMENTAL seqlink2 keys";
    std::string keys(224, '\0');
    EXPECT_TRUE(SSL_is_init_finished(ssl_.get())) << error;
    SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(keys.data()), keys.size(),
                               kLabel.data(), kLabel.size(), nullptr, 0, 0);
    return keys;
  }

  std::string error;

 private:
  static constexpr std::array<unsigned char, 10> kProtocols{9, 's', 'e', 'q', 'l', 'i', 'n', 'k', '/', '2'};

  static int select_protocol(SSL* /*ssl*/, const unsigned char** selected, unsigned char* selected_size,
                             const unsigned char* /*offered*/, unsigned /*offered_size*/,
                             void* /*argument*/) {
    *selected = &kProtocols[1];
    *selected_size = kProtocols[0];
    return SSL_TLSEXT_ERR_OK;
  }

  OpenSslPointer<SSL> ssl_;
};

// The parameter is the role of libssl.
class TlsLibsslTest : public testing::TestWithParam<TlsRole> {
 protected:
  [[nodiscard]] Credentials create_credentials(const std::string& name, const std::string& key_type = "P-256",
                                               const CertificateOptions& options = {}) const {
    const auto [certificate, key] = create_certificate(name, &authority, key_type, {}, options);
    return {authority.certificate_pem, certificate, key};
  }

  // Gives libssl's bytes to the handshake in pieces of `piece_bytes`.
  Result<TlsResult> run_handshake(const ConfigureContext& configure_context = {},
                                  std::size_t piece_bytes = 1 << 20) {
    peer.emplace(peer_credentials, GetParam(), configure_context);
    TlsHandshake handshake(
        unwrap_result(TlsContext::create("daemon.1", own_credentials, Security::encrypted)),
        GetParam() == TlsRole::acceptor ? "daemon.2" : "");
    std::vector<std::byte> input;
    std::string unsent;
    while (true) {
      std::vector<std::byte> output;
      auto result = handshake.process_input(input, output);
      unsent += peer->process_input(output);
      if (!result) return tl::unexpected(result.error());
      if (*result) return std::move(**result);
      if (unsent.empty()) return make_error(ErrorCode::timed_out, "both sides wait; libssl: " + peer->error);
      const auto piece = std::as_bytes(std::span(unsent)).first(std::min(piece_bytes, unsent.size()));
      input.insert(input.end(), piece.begin(), piece.end());
      unsent.erase(0, piece_bytes);
    }
  }

  void expect_same_keys(const Result<TlsResult>& result) const {
    ASSERT_TRUE(result) << result.error().message;
    const bool is_dialer = GetParam() == TlsRole::acceptor;
    EXPECT_EQ(to_text(get_object_bytes(result->connection_secrets)) +
                  to_text(get_object_bytes(is_dialer ? result->dial_seed : result->accept_seed)) +
                  to_text(get_object_bytes(is_dialer ? result->accept_seed : result->dial_seed)),
              peer->export_keys());
    EXPECT_EQ(result->peer_chain.front(),
              unwrap_result(describe_certificates(peer_credentials.certificate_pem))[0]);
  }

  const CertificateAuthority authority = unwrap_result(create_certificate_authority("test"));
  Credentials own_credentials = create_credentials("daemon.1");
  Credentials peer_credentials = create_credentials("daemon.2");
  std::optional<LibsslPeer> peer;
};

TEST_P(TlsLibsslTest, AgreesOnKeysForEachKeyTypeOnEitherSide) {
  for (const char* key_type :
       {"P-256", "P-384", "P-521", "ED25519", "RSA-2048", "RSA-PSS", "RSA-PSS-SHA384", "RSA-PSS-SHA512"}) {
    SCOPED_TRACE(key_type);
    own_credentials = create_credentials("daemon.1", key_type);
    expect_same_keys(run_handshake());
    peer_credentials = create_credentials("daemon.2", key_type);
    expect_same_keys(run_handshake());
  }
}

TEST_P(TlsLibsslTest, AgreesOnKeysWithFragmentedAndPaddedFlights) {
  // Each of these certificates fills many records of 512 bytes.
  const CertificateOptions large{.edit_certificate = [](X509* certificate) {
    for (int count = 0; count < 150; ++count)
      add_attribute(X509_get_subject_name(certificate), "OU", std::string(60, 'u'), 0);
  }};
  own_credentials = create_credentials("daemon.1", "P-256", large);
  peer_credentials = create_credentials("daemon.2", "P-256", large);
  for (const std::size_t piece_bytes : {1, 7, 1400}) {
    expect_same_keys(run_handshake(
        [](SSL_CTX* context) {
          SSL_CTX_set_max_send_fragment(context, 512);
          SSL_CTX_set_block_padding(context, 128);
        },
        piece_bytes));
  }
}

// As a dialer, it needs a HelloRetryRequest.
TEST_P(TlsLibsslTest, AgreesOnKeysWithAPeerThatPrefersAnotherGroup) {
  expect_same_keys(
      run_handshake([](SSL_CTX* context) { SSL_CTX_set1_groups_list(context, "P-384:X25519"); }));
}

TEST_P(TlsLibsslTest, AgreesOnKeysWithoutMiddleboxCompatibility) {
  expect_same_keys(
      run_handshake([](SSL_CTX* context) { SSL_CTX_clear_options(context, SSL_CTX_get_options(context)); }));
}

TEST_P(TlsLibsslTest, TellsThePeerWhyItsCertificateIsRefused) {
  peer_credentials = create_credentials("daemon.2", "P-256", {.edit_certificate = [](X509* certificate) {
                                          X509_gmtime_adj(X509_getm_notAfter(certificate), -60);
                                        }});
  const Error error = get_error(run_handshake());
  EXPECT_EQ(error.code, ErrorCode::permission_denied);
  EXPECT_EQ(error.message, "the peer's certificate was refused: certificate has expired");
  EXPECT_THAT(peer->error, HasSubstr("alert certificate expired"));
}

TEST_P(TlsLibsslTest, RefusesInvalidChains) {
  const auto get_refusal = [this](const CertificateAuthority& leaf, const std::string& intermediates = "") {
    peer_credentials = {authority.certificate_pem, leaf.certificate_pem + intermediates,
                        leaf.private_key_pem};
    const Error error = get_error(run_handshake());
    EXPECT_EQ(error.code, ErrorCode::permission_denied) << error.message;
    return error.message;
  };
  const auto issue_leaf = [this](const Extensions& extensions, const CertificateOptions& options = {}) {
    return create_certificate("daemon.2", &authority, "P-256", extensions, options);
  };
  const char* other_purpose = GetParam() == TlsRole::dialer ? "serverAuth" : "clientAuth";
  EXPECT_THAT(get_refusal(issue_leaf({{NID_ext_key_usage, other_purpose}})), HasSubstr("purpose"));
  EXPECT_THAT(get_refusal(issue_leaf({{NID_netscape_comment, "critical,text"}})),
              HasSubstr("critical extension"));
  EXPECT_THAT(get_refusal(issue_leaf({}, {.digest = EVP_sha1()})), HasSubstr("too weak"));
  EXPECT_THAT(get_refusal(create_certificate("daemon.2", &authority, "RSA-1024")), HasSubstr("too weak"));
  EXPECT_THAT(get_refusal(create_certificate("daemon.2", nullptr, "P-256")), HasSubstr("self-signed"));
  const CertificateAuthority impostor = unwrap_result(create_certificate_authority("test"));
  EXPECT_THAT(get_refusal(create_certificate("daemon.2", &impostor, "P-256")),
              HasSubstr("signature failure"));
  const CertificateAuthority other_leaf = create_certificate("daemon.3", &authority, "P-256");
  EXPECT_THAT(get_refusal(create_certificate("daemon.2", &other_leaf, "P-256"), other_leaf.certificate_pem),
              HasSubstr("invalid CA"));
}

TEST_P(TlsLibsslTest, FirstCommonNameIsThePeersName) {
  const auto add_first_name = [](X509* certificate) {
    add_attribute(X509_get_subject_name(certificate), "CN", "daemon.2", 0);
  };
  peer_credentials = create_credentials("admin.0", "P-256", {.edit_certificate = add_first_name});
  EXPECT_EQ(unwrap_result(run_handshake()).peer_chain.front().name, "daemon.2");
}

TEST_P(TlsLibsslTest, EnforcesTheConstraintsOfAnAuthority) {
  const Extensions authority_extensions{{NID_basic_constraints, "critical,CA:TRUE"}};
  const CertificateAuthority root = create_certificate("root", nullptr, "P-256", authority_extensions);
  const CertificateAuthority middle =
      create_certificate("middle", &root, "P-256",
                         {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                          {NID_name_constraints, "critical,excluded;DNS:excluded.example"}});
  const CertificateAuthority lower = create_certificate("lower", &middle, "P-256", authority_extensions);
  own_credentials.ca_certificate_pem += root.certificate_pem;
  const auto present_leaf = [this](const char* name, const CertificateAuthority& issuer,
                                   const std::string& intermediates) {
    const auto [certificate, key] = create_certificate(name, &issuer, "P-256");
    peer_credentials = {authority.certificate_pem, certificate + intermediates, key};
    return run_handshake();
  };
  expect_same_keys(present_leaf("daemon.2", middle, middle.certificate_pem));
  EXPECT_THAT(get_error(present_leaf("daemon.2", middle, "")).message,
              HasSubstr("unable to get local issuer"));
  EXPECT_THAT(get_error(present_leaf("excluded.example", middle, middle.certificate_pem)).message,
              HasSubstr("excluded subtree"));
  EXPECT_THAT(
      get_error(present_leaf("daemon.2", lower, lower.certificate_pem + middle.certificate_pem)).message,
      HasSubstr("path length"));
}

TEST_P(TlsLibsslTest, AcceptsAnAuthorityThatWasRenewedWithItsKey) {
  const Extensions extensions{{NID_basic_constraints, "critical,CA:TRUE"}};
  const CertificateAuthority root = create_certificate("root", nullptr, "P-256", extensions);
  const auto make_expired_copy = [&](X509* certificate) {
    X509_set_pubkey(certificate, parse_private_key(root.private_key_pem).get());
    X509_gmtime_adj(X509_getm_notAfter(certificate), -60);
  };
  const std::string expired_pem =
      create_certificate("root", &root, "P-256", extensions, {.edit_certificate = make_expired_copy})
          .certificate_pem;
  const auto [certificate, key] = create_certificate("daemon.2", &root, "P-256");
  peer_credentials = {authority.certificate_pem, certificate, key};
  for (const std::string& roots : {expired_pem + root.certificate_pem, root.certificate_pem + expired_pem}) {
    own_credentials.ca_certificate_pem = authority.certificate_pem + roots;
    expect_same_keys(run_handshake());
  }
}

TEST_P(TlsLibsslTest, RefusesOtherVersionsCiphersGroupsAndSchemes) {
  const std::vector<ConfigureContext> settings{
      [](SSL_CTX* context) { SSL_CTX_set_max_proto_version(context, TLS1_2_VERSION); },
      [](SSL_CTX* context) { SSL_CTX_set_ciphersuites(context, "TLS_AES_256_GCM_SHA384"); },
      [](SSL_CTX* context) { SSL_CTX_set1_groups_list(context, "P-384"); },
      [](SSL_CTX* context) { SSL_CTX_set1_sigalgs_list(context, "ed25519"); }};
  for (const ConfigureContext& setting : settings) {
    EXPECT_EQ(get_error(run_handshake(setting)).code, ErrorCode::protocol_error);
    EXPECT_NE(peer->error, "");
  }
}

TEST_P(TlsLibsslTest, RefusesAPeerThatDoesNotAuthenticateBothSides) {
  const bool is_dialer = GetParam() == TlsRole::dialer;
  if (is_dialer) peer_credentials.certificate_pem.clear();
  EXPECT_THAT(get_error(run_handshake([](SSL_CTX* context) {
                SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
              })).message,
              HasSubstr(is_dialer ? "did not return a certificate" : "did not request a certificate"));
}

TEST_P(TlsLibsslTest, RefusesAPeerWithoutAlpn) {
  EXPECT_THAT(get_error(run_handshake([](SSL_CTX* context) {
                SSL_CTX_set_alpn_protos(context, nullptr, 0);
                SSL_CTX_set_alpn_select_cb(context, nullptr, nullptr);
              })).message,
              HasSubstr("no seqlink protocol"));
}

INSTANTIATE_TEST_SUITE_P(Roles, TlsLibsslTest, testing::Values(TlsRole::dialer, TlsRole::acceptor),
                         [](const auto& role) {
                           return role.param == TlsRole::dialer ? "Dialer" : "Acceptor";
                         });

}  // namespace
}  // namespace seqlink::transport
