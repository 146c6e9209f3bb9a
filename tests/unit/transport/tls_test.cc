// TLS handshakes over a socket pair: resumption, its failures, key types, and unmodified OpenSSL as the peer.
#include "transport/tls.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "support/cluster/unwrap_result.h"

namespace seqlink::transport {
namespace {

using test::unwrap_result;
using testing::HasSubstr;
using testing::Not;

std::array<FileDescriptor, 2> create_socket_pair() {
  std::array<int, 2> sockets{};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

struct Process {
  std::string name;
  std::shared_ptr<TlsContext> context;
};

struct HandshakePair {
  HandshakePair(const Process& from, const Process& to)
      : dialer(from.context, sockets[0].get(), to.name), acceptor(to.context, sockets[1].get(), "") {}

  // Returns whether the handshake was resumed.
  bool finish_handshake() {
    for (const bool is_last_flight : {false, true}) {
      EXPECT_EQ(unwrap_result(dialer.continue_handshake()), is_last_flight);
      EXPECT_EQ(unwrap_result(acceptor.continue_handshake()), is_last_flight);
    }
    EXPECT_EQ(dialer.get_keys().send_secret, acceptor.get_keys().receive_secret);
    EXPECT_EQ(dialer.get_keys().receive_secret, acceptor.get_keys().send_secret);
    EXPECT_NE(dialer.get_keys().send_secret, dialer.get_keys().receive_secret);
    return acceptor.is_resumed();
  }

  std::string take_client_hello() {
    EXPECT_FALSE(unwrap_result(dialer.continue_handshake()));
    std::string bytes(4096, '\0');
    bytes.resize(static_cast<std::size_t>(::recv(sockets[1].get(), bytes.data(), bytes.size(), 0)));
    return bytes;
  }

  void send_to_acceptor(std::string_view bytes) const {
    EXPECT_EQ(::send(sockets[0].get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  }

  std::array<FileDescriptor, 2> sockets = create_socket_pair();
  TlsHandshake dialer;
  TlsHandshake acceptor;
};

bool is_handshake_resumed(const Process& from, const Process& to) {
  HandshakePair pair(from, to);
  const bool is_resumed = pair.finish_handshake();
  EXPECT_EQ(pair.acceptor.get_peer_name(), from.name);
  return is_resumed;
}

class TlsTest : public testing::Test {
 protected:
  [[nodiscard]] Process create_process(const std::string& name) const {
    return {name, unwrap_result(TlsContext::create(name, unwrap_result(issue_credentials(authority, name)),
                                                   Security::encrypted))};
  }

  const CertificateAuthority authority = unwrap_result(create_certificate_authority("test"));
  const Process first = create_process("daemon.1");
  const Process second = create_process("daemon.2");
};

TEST_F(TlsTest, LaterHandshakesAreResumedInBothDirections) {
  EXPECT_FALSE(is_handshake_resumed(first, second));
  for (int round = 0; round < 3; ++round) {
    EXPECT_TRUE(is_handshake_resumed(first, second));
    EXPECT_TRUE(is_handshake_resumed(first, second));
    EXPECT_TRUE(is_handshake_resumed(second, first));
  }
}

TEST_F(TlsTest, RestartedPeerFallsBackToCertificates) {
  EXPECT_FALSE(is_handshake_resumed(first, second));
  const Process restarted = create_process(second.name);
  EXPECT_FALSE(is_handshake_resumed(first, restarted));
  EXPECT_TRUE(is_handshake_resumed(first, restarted));
}

TEST_F(TlsTest, SimultaneousDialsLeaveUsableKeys) {
  EXPECT_FALSE(is_handshake_resumed(first, second));
  HandshakePair outbound(first, second);
  HandshakePair inbound(second, first);
  for (const bool is_last_flight : {false, true}) {
    for (TlsHandshake* side : {&outbound.dialer, &inbound.dialer, &outbound.acceptor, &inbound.acceptor})
      ASSERT_EQ(unwrap_result(side->continue_handshake()), is_last_flight);
  }
  EXPECT_TRUE(is_handshake_resumed(first, second));
  EXPECT_TRUE(is_handshake_resumed(second, first));
}

TEST_F(TlsTest, UsedKeyIsErasedByTheNextHandshake) {
  EXPECT_FALSE(is_handshake_resumed(first, second));
  const std::string old_hello = HandshakePair(first, second).take_client_hello();
  for (const bool is_key_expected : {true, true, false}) {
    HandshakePair replay(first, second);
    replay.send_to_acceptor(old_hello);
    EXPECT_FALSE(unwrap_result(replay.acceptor.continue_handshake()));
    EXPECT_EQ(replay.acceptor.is_resumed(), is_key_expected);
    EXPECT_TRUE(is_handshake_resumed(first, second));
  }
}

TEST_F(TlsTest, FailedResumptionMakesTheNextDialUseCertificates) {
  EXPECT_FALSE(is_handshake_resumed(first, second));
  HandshakePair pair(first, second);
  std::string hello = pair.take_client_hello();
  hello.back() ^= 1;  // In the binder, which proves possession of the key.
  pair.send_to_acceptor(hello);
  EXPECT_FALSE(pair.acceptor.continue_handshake().has_value());
  EXPECT_FALSE(pair.dialer.continue_handshake().has_value());
  EXPECT_FALSE(is_handshake_resumed(first, second));
}

TEST_F(TlsTest, ClosedConnectionKeepsTheKeyAndIsNotACertificateError) {
  EXPECT_FALSE(is_handshake_resumed(first, second));
  for (const std::size_t closing_side : {0, 1}) {
    HandshakePair pair(first, second);
    EXPECT_FALSE(unwrap_result(pair.dialer.continue_handshake()));
    if (closing_side == 0) unwrap_result(pair.acceptor.continue_handshake());
    ::shutdown(pair.sockets[closing_side].get(), SHUT_WR);
    const Result<bool> result = (closing_side == 0 ? pair.acceptor : pair.dialer).continue_handshake();
    ASSERT_FALSE(result.has_value());
    EXPECT_EQ(result.error().code, ErrorCode::io_error);
    EXPECT_THAT(result.error().message, Not(HasSubstr("certificate")));
    EXPECT_TRUE(is_handshake_resumed(first, second));
  }
}

TEST_F(TlsTest, AbandonedFirstHandshakeIsNotACertificateError) {
  HandshakePair pair(first, second);
  EXPECT_FALSE(unwrap_result(pair.dialer.continue_handshake()));
  EXPECT_FALSE(unwrap_result(pair.acceptor.continue_handshake()));
  ::shutdown(pair.sockets[0].get(), SHUT_WR);
  const Result<bool> result = pair.acceptor.continue_handshake();
  ASSERT_FALSE(result.has_value());
  EXPECT_EQ(result.error().code, ErrorCode::io_error) << result.error().message;
}

TEST_F(TlsTest, KeyOfOnePeerDoesNotAuthenticateAnother) {
  const Process third = create_process("daemon.3");
  EXPECT_FALSE(is_handshake_resumed(first, second));
  EXPECT_FALSE(is_handshake_resumed(first, third));
  HandshakePair pair(first, {second.name, third.context});
  EXPECT_FALSE(unwrap_result(pair.dialer.continue_handshake()));
  EXPECT_FALSE(unwrap_result(pair.acceptor.continue_handshake()));
  const Result<bool> result = pair.dialer.continue_handshake();
  ASSERT_FALSE(result.has_value());
  EXPECT_THAT(result.error().message, HasSubstr("is for the name daemon.3"));
}

class TlsKeyTypeTest : public TlsTest, public testing::WithParamInterface<std::string> {};

// The peer uses OpenSSL's own providers, so it also checks this library's key schedule.
TEST_P(TlsKeyTypeTest, AgreesOnKeysWithUnmodifiedOpenSsl) {
  const std::string& type = GetParam();
  const OpenSslPointer<EVP_PKEY> key(type == "RSA"       ? EVP_RSA_gen(2048)
                                     : type == "ED25519" ? EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519")
                                                         : EVP_EC_gen(type.c_str()));
  const Credentials issued = unwrap_result(issue_credentials(authority, "daemon.9"));
  const auto certificate = read_certificate(make_memory_bio(issued.certificate_pem).get());
  ASSERT_EQ(X509_set_pubkey(certificate.get(), key.get()), 1);
  ASSERT_GT(X509_sign(certificate.get(), parse_private_key(authority.private_key_pem).get(), EVP_sha384()),
            0);
  const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_client_method()));
  ASSERT_EQ(SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1), 1);
  SSL_CTX_set1_groups_list(context.get(), "X25519");
  constexpr std::string_view kProtocols = "\x09seqlink/1";
  SSL_CTX_set_alpn_protos(context.get(), reinterpret_cast<const unsigned char*>(kProtocols.data()),
                          kProtocols.size());

  const auto sockets = create_socket_pair();
  const OpenSslPointer<SSL> client(SSL_new(context.get()));
  SSL_set_fd(client.get(), sockets[0].get());
  TlsHandshake acceptor(first.context, sockets[1].get(), "");
  for (const bool is_last_flight : {false, true}) {
    ASSERT_EQ(SSL_connect(client.get()) == 1, is_last_flight) << take_openssl_error();
    ASSERT_EQ(unwrap_result(acceptor.continue_handshake()), is_last_flight);
  }
  EXPECT_EQ(acceptor.get_peer_name(), "daemon.9");
  constexpr std::string_view kLabel = "EXPERIMENTAL seqlink keys";
  std::array<TrafficSecret, 5> material{};
  ASSERT_EQ(SSL_export_keying_material(client.get(), reinterpret_cast<unsigned char*>(material.data()),
                                       sizeof(material), kLabel.data(), kLabel.size(), nullptr, 0, 0),
            1);
  EXPECT_EQ(acceptor.get_keys().receive_secret, material[0]);
  EXPECT_EQ(acceptor.get_keys().send_secret, material[1]);

  const auto encode_pem = [](const auto& write_pem) {
    const OpenSslPointer<BIO> bio(BIO_new(BIO_s_mem()));
    EXPECT_EQ(write_pem(bio.get()), 1);
    return get_bio_text(bio.get());
  };
  const Credentials credentials{
      authority.certificate_pem,
      encode_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate.get()); }),
      encode_pem([&](BIO* bio) {
        return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      })};
  const Process process{"daemon.9",
                        unwrap_result(TlsContext::create("daemon.9", credentials, Security::crc))};
  EXPECT_FALSE(is_handshake_resumed(second, process));
}

INSTANTIATE_TEST_SUITE_P(KeyTypes, TlsKeyTypeTest, testing::Values("P-256", "P-384", "ED25519", "RSA"));

}  // namespace
}  // namespace seqlink::transport
