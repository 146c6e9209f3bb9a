// Certificate handshakes: failures, wire versions, kinds of certificates, and unmodified OpenSSL as the peer.
#include <openssl/ssl.h>

#include <fstream>

#include "support/temporary_directory.h"
#include "unit/transport/setup_fixture.h"
#include "unit/transport/test_certificates.h"

namespace seqlink::transport {
namespace {

class TlsTest : public SetupTest {
 protected:
  [[nodiscard]] Credentials create_credentials(const std::string& key_type,
                                               const Extensions& extensions = {}) const {
    const auto [certificate, key] =
        create_certificate("daemon.9", &authority, key_type, extensions, {.digest = EVP_sha384()});
    return {authority.certificate_pem, certificate, key};
  }

  // A peer with OpenSSL's default settings and one ALPN name.
  static OpenSslPointer<SSL> create_openssl_peer(const Credentials& credentials, int socket,
                                                 const std::string& protocol) {
    const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
    SSL_CTX_use_cert_and_key(context.get(),
                             read_certificate(make_memory_bio(credentials.certificate_pem).get()).get(),
                             parse_private_key(credentials.private_key_pem).get(), nullptr, 1);
    SSL_CTX_set1_groups_list(context.get(), "X25519");
    const std::string protocols = static_cast<char>(protocol.size()) + protocol;
    SSL_CTX_set_alpn_protos(context.get(), reinterpret_cast<const unsigned char*>(protocols.data()),
                            protocols.size());
    SSL_CTX_set_alpn_select_cb(context.get(), [](auto...) { return SSL_TLSEXT_ERR_ALERT_FATAL; }, nullptr);
    OpenSslPointer<SSL> ssl(SSL_new(context.get()));
    SSL_set_fd(ssl.get(), socket);
    return ssl;
  }

  static std::string get_credentials_error(const Credentials& credentials) {
    return get_error(TlsContext::create("daemon.9", credentials, Security::encrypted)).message;
  }
};

TEST_F(TlsTest, AbandonedHandshakeIsNotACertificateError) {
  Dial dial(first, second);
  unwrap_result(dial.dialer.begin_dial());
  unwrap_result(dial.acceptor.run_step());
  ::shutdown(dial.dialer.socket, SHUT_WR);
  EXPECT_EQ(get_error(dial.acceptor.run_step()).code, ErrorCode::io_error);
}

TEST_F(TlsTest, DialerRefusesAnotherName) {
  Process third = create_process("daemon.3");
  third.name = second.name;
  Dial dial(first, third);
  unwrap_result(dial.dialer.begin_dial());
  unwrap_result(dial.acceptor.run_step());
  const Error error = get_error(dial.dialer.run_step());
  EXPECT_EQ(error.code, ErrorCode::not_found);
  EXPECT_THAT(error.message, HasSubstr("is for the name daemon.3"));
}

TEST_F(TlsTest, RefusedCertificateIsPermissionDeniedOnBothSides) {
  const Process expired{"daemon.3", unwrap_result(issue_credentials(authority, "daemon.3",
                                                                    {.not_after = -std::chrono::hours(1)}))};
  Dial dial(expired, second);
  dial.send_first_record();
  EXPECT_EQ(get_error(dial.acceptor.run_step()).code, ErrorCode::permission_denied);
  EXPECT_EQ(get_error(dial.dialer.receive_text()).code, ErrorCode::permission_denied);
  EXPECT_FALSE(expired.authenticator->has_secret(second.name));
}

TEST_F(TlsTest, RefusalOfVersion1NamesBothVersionsWhicheverSideDials) {
  const std::string expected_text = "the peer uses wire version 1, and this process uses wire version 2";
  Dial inbound(first, second);
  const auto client = create_openssl_peer(first.credentials, inbound.dialer.socket, "seqlink/1");
  SSL_connect(client.get());
  EXPECT_EQ(get_error(inbound.acceptor.run_step()).message, expected_text);
  EXPECT_EQ(SSL_get_error(client.get(), SSL_connect(client.get())), SSL_ERROR_SSL);

  Dial outbound(first, second);
  unwrap_result(outbound.dialer.begin_dial());
  SSL_accept(create_openssl_peer(second.credentials, outbound.acceptor.socket, "seqlink/1").get());
  EXPECT_EQ(get_error(outbound.dialer.run_step()).message, expected_text);
}

TEST_F(TlsTest, CertificateFileMayHoldItsIntermediate) {
  const Extensions authority_extensions{{NID_basic_constraints, "critical,CA:TRUE"}};
  const auto root = create_certificate("root", nullptr, "P-256", authority_extensions);
  const auto intermediate = create_certificate("intermediate", &root, "P-256", authority_extensions);
  const auto leaf = create_certificate("daemon.9", &intermediate, "P-256");
  const Process chained{
      "daemon.9",
      {root.certificate_pem, leaf.certificate_pem + intermediate.certificate_pem, leaf.private_key_pem}};
  EXPECT_FALSE(
      is_next_dial_resumed(chained, {"daemon.3", unwrap_result(issue_credentials(root, "daemon.3"))}));
  EXPECT_FALSE(
      is_next_dial_resumed({"daemon.4", unwrap_result(issue_credentials(root, "daemon.4"))}, chained));
}

TEST_F(TlsTest, PrivateKeyMayHaveTheTraditionalFormat) {
  Credentials credentials = create_credentials("P-256");
  const OpenSslPointer<BIO> pem(BIO_new(BIO_s_mem()));
  PEM_write_bio_PrivateKey_traditional(pem.get(), parse_private_key(credentials.private_key_pem).get(),
                                       nullptr, nullptr, 0, nullptr, nullptr);
  credentials.private_key_pem = get_bio_text(pem.get());
  ASSERT_THAT(credentials.private_key_pem, HasSubstr("BEGIN EC PRIVATE KEY"));
  EXPECT_FALSE(is_next_dial_resumed({"daemon.9", credentials}, first));
}

TEST_F(TlsTest, CredentialsThatWouldFailEveryHandshakeAreRefused) {
  EXPECT_THAT(get_credentials_error(create_credentials("RSA-PSS-SHA224")),
              HasSubstr("cannot sign a handshake"));
  const auto create_large_credentials = [this](std::size_t comment_bytes) {
    return create_credentials("P-256", {{NID_netscape_comment, std::string(comment_bytes, 'c').c_str()}});
  };
  EXPECT_THAT(get_credentials_error(create_large_credentials(16384)), HasSubstr("at most 16384"));
  EXPECT_FALSE(is_next_dial_resumed({"daemon.9", create_large_credentials(15800)}, first));
}

TEST_F(TlsTest, UnusableCredentialsAreRefusedWithTheirCause) {
  EXPECT_THAT(get_credentials_error(create_credentials("RSA-1024")), HasSubstr("RSA with 1024 bits"));
  EXPECT_THAT(get_credentials_error(create_credentials("ED448")), HasSubstr("ED448"));
  EXPECT_THAT(get_credentials_error(create_credentials("secp256k1")), HasSubstr("secp256k1"));
  EXPECT_THAT(get_credentials_error(create_credentials("P-256", {{NID_ext_key_usage, "serverAuth"}})),
              HasSubstr("does not allow clientAuth"));
  const Credentials client_credentials = create_credentials("P-256", {{NID_ext_key_usage, "clientAuth"}});
  EXPECT_THAT(get_credentials_error(client_credentials), HasSubstr("does not allow serverAuth"));
  EXPECT_TRUE(TlsContext::create("daemon.9", client_credentials, Security::encrypted, true));
  const auto weak_authority =
      create_certificate("weak", nullptr, "RSA-1024", {{NID_basic_constraints, "CA:TRUE"}});
  const auto leaf = create_certificate("daemon.9", &weak_authority, "P-256");
  EXPECT_THAT(
      get_credentials_error({weak_authority.certificate_pem, leaf.certificate_pem, leaf.private_key_pem}),
      HasSubstr("\"weak\": CA certificate key too weak"));
  const auto sha1_leaf = create_certificate("daemon.9", &authority, "P-256", {}, {.digest = EVP_sha1()});
  EXPECT_THAT(get_credentials_error(
                  {authority.certificate_pem, sha1_leaf.certificate_pem, sha1_leaf.private_key_pem}),
              HasSubstr("\"daemon.9\": ca md too weak"));
  Credentials with_other_key = create_credentials("P-256");
  with_other_key.private_key_pem = first.credentials.private_key_pem;
  EXPECT_THAT(get_credentials_error(with_other_key), HasSubstr("does not match the certificate"));
  with_other_key.private_key_pem.erase(40, 20);
  EXPECT_THAT(get_credentials_error(with_other_key), HasSubstr("holds no unencrypted PEM key"));
  Credentials with_weak_intermediate = create_credentials("P-256");
  with_weak_intermediate.certificate_pem += weak_authority.certificate_pem;
  EXPECT_THAT(get_credentials_error(with_weak_intermediate), HasSubstr("\"weak\": ca key too small"));
}

// OpenSSL reads the file once, so the handshake runs in a new process.
TEST_F(TlsTest, IgnoresTheMachinesOpenSslConfiguration) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  std::optional<test::TemporaryDirectory> directory(std::in_place);
  const std::filesystem::path path = directory->get_path() / "openssl.cnf";
  std::ofstream(path) << "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n"
                         "MaxProtocol = TLSv1.2\nProtocol = -TLSv1.3\nCipherString = DEFAULT@SECLEVEL=5\n"
                         "SignatureAlgorithms = ed448\nClientSignatureAlgorithms = ed448\n";
  ::setenv("OPENSSL_CONF", path.c_str(), 1);
  EXPECT_EXIT(
      {
        directory.reset();
        std::exit(is_next_dial_resumed(first, second) || HasFailure() ? 1 : 0);
      },
      testing::ExitedWithCode(0), "");
  ::unsetenv("OPENSSL_CONF");
}

TEST(OpenSslConfigurationTest, ErrorNamesTheFile) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto create_authority = [] {
    {
      const test::TemporaryDirectory directory;
      const std::filesystem::path path = directory.get_path() / "openssl.cnf";
      std::ofstream(path) << "openssl_conf = a\nconfig_diagnostics = 1\n[a]\nmissing_module = b\n";
      ::setenv("OPENSSL_CONF", path.c_str(), 1);
      std::cerr << get_error(create_certificate_authority("test")).message;
    }
    std::_Exit(0);
  };
  EXPECT_EXIT(create_authority(), testing::ExitedWithCode(0),
              "OpenSSL could not be initialized.*openssl.cnf");
}

class TlsKeyTypeTest : public TlsTest, public testing::WithParamInterface<std::string> {};

TEST_P(TlsKeyTypeTest, AgreesOnKeysWithUnmodifiedOpenSsl) {
  const Process process{"daemon.9", create_credentials(GetParam())};
  Dial dial(process, first);
  const auto client = create_openssl_peer(process.credentials, dial.dialer.socket, "seqlink/2");
  for (const bool is_last_flight : {false, true}) {
    ASSERT_EQ(SSL_connect(client.get()) == 1, is_last_flight) << take_openssl_error();
    ASSERT_EQ(unwrap_result(dial.acceptor.run_step()), State::needs_input);
  }
  constexpr std::string_view kLabel = "EXPERIMENTAL seqlink2 keys";
  std::array<Secret, 7> material{};
  ASSERT_EQ(SSL_export_keying_material(client.get(), reinterpret_cast<unsigned char*>(material.data()),
                                       sizeof(material), kLabel.data(), kLabel.size(), nullptr, 0, 0),
            1);
  std::array<std::byte, 32> buffer{};
  write_socket(dial.dialer.socket,
               to_text(RecordCodec(Security::encrypted, material[0]).seal_record(buffer, 1)));
  EXPECT_EQ(unwrap_result(dial.acceptor.run_step()), State::established);
  EXPECT_EQ(dial.acceptor.result.certificate_name, "daemon.9");
  EXPECT_FALSE(is_next_dial_resumed(second, process));
}

INSTANTIATE_TEST_SUITE_P(KeyTypes, TlsKeyTypeTest,
                         testing::Values("P-256", "P-384", "P-521", "ED25519", "RSA-2048"));

}  // namespace
}  // namespace seqlink::transport
