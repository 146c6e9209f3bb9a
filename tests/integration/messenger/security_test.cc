// Certificates, security modes and invalid input. Invalid input closes its connection and nothing else.
#include <random>

#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

class SecurityTest : public MessengerTest {
 protected:
  // Expects that no message passes in either direction, whichever side dials. Returns the errors of both.
  std::string expect_refusal(const MessengerConfig& untrusted_config) const {
    const TestNode node(make_config(1));
    const TestNode untrusted(untrusted_config);
    const Session outbound = node.connect_to(untrusted);
    const Session inbound = untrusted.connect_to(node);
    send_messages(outbound, 0, 1);
    send_messages(inbound, 0, 1);
    EXPECT_TRUE(wait_until([&] {
      return node->get_metrics().failed_handshakes >= 6 &&
             !outbound.get_status().last_connection_error.empty() &&
             !inbound.get_status().last_connection_error.empty();
    }));
    EXPECT_EQ(node.get_delivery_count() + untrusted.get_delivery_count(), 0U);
    EXPECT_EQ(node->get_metrics().handshakes, 0U);
    return outbound.get_status().last_connection_error + "; " + inbound.get_status().last_connection_error;
  }

  static void expect_disconnection(const Session& session, std::string_view cause) {
    EXPECT_TRUE(wait_until([&] {
      return !is_connected(session) &&
             session.get_status().last_connection_error.find(cause) != std::string::npos;
    })) << session.get_status().last_connection_error;
  }

  // Returns whether a payload is visible on the wire.
  bool is_payload_plaintext(Security first_security, Security second_security) const {
    MessengerConfig first_config = make_config(1);
    MessengerConfig second_config = make_config(2);
    first_config.security = first_security;
    second_config.security = second_security;
    RelayedPair pair(first_config, second_config);
    const Session session = pair.open_first_session();
    send_messages(session, 0, 1, 100);
    expect_clean_delivery(pair.first, session, pair.second, 1);
    return pair.relay_to_second.get_captured_bytes(Direction::to_target)
               .find(make_message(0, 100).payload.get_text()) != std::string::npos;
  }
};

TEST_F(SecurityTest, TrafficIsPlaintextOnlyIfBothSidesChooseCrc) {
  EXPECT_FALSE(is_payload_plaintext(Security::encrypted, Security::encrypted));
  EXPECT_FALSE(is_payload_plaintext(Security::crc, Security::encrypted));
  EXPECT_FALSE(is_payload_plaintext(Security::encrypted, Security::crc));
  EXPECT_TRUE(is_payload_plaintext(Security::crc, Security::crc));
}

TEST_F(SecurityTest, RefusesACertificateFromAnotherAuthority) {
  MessengerConfig config = make_config(2);
  config.credentials =
      unwrap_result(issue_credentials(unwrap_result(create_certificate_authority("other")), "daemon.2"));
  config.credentials.ca_certificate_pem += environment.authority.certificate_pem;
  EXPECT_THAT(expect_refusal(config), HasSubstr("certificate"));
}

TEST_F(SecurityTest, RefusesACertificateThatExpiresWhileItsProcessRuns) {
  MessengerConfig config = make_config(2);
  config.credentials = unwrap_result(issue_credentials(environment.authority, "daemon.2", {.not_after = 4s}));
  const auto expiry = std::chrono::system_clock::now() + 5s;
  const TestNode node(make_config(1));
  const TestNode expiring(config);
  const Session session = establish_session(node, expiring);
  std::this_thread::sleep_until(expiry);
  // A resumed TLS session must not extend the certificate's life.
  session.abort_connection();
  send_messages(session, 1, 1);
  EXPECT_TRUE(wait_until([&] {
    return expiring.get_delivery_count() > 1 ||
           session.get_status().last_connection_error.find("expired") != std::string::npos;
  }));
  EXPECT_TRUE(holds_for([&] { return expiring.get_delivery_count() == 1; }));

  ASSERT_TRUE(expiring->replace_credentials(make_config(2).credentials));
  expect_clean_delivery(node, session, expiring, 2);
}

TEST_F(SecurityTest, ExpiryClosesAnOpenConnection) {
  MessengerConfig config = make_config(2);
  config.credentials = unwrap_result(issue_credentials(environment.authority, "daemon.2", {.not_after = 4s}));
  const TestNode node(make_config(1));
  const TestNode expiring(config);
  expect_disconnection(establish_session(node, expiring), "expired");
}

TEST_F(SecurityTest, RevocationClosesAnOpenConnectionUntilThePeerHasANewKey) {
  const TestNode node(make_config(1));
  const TestNode peer(make_config(2));
  const Session session = establish_session(peer, node);
  const CertificateInfo certificate = peer->list_certificates().at(0);
  EXPECT_EQ(node->get_peer_certificate("daemon.2"), certificate);
  node->set_revoked_keys({certificate.key_fingerprint});
  send_messages(session, 1, 1);
  expect_disconnection(session, "revoked");
  EXPECT_EQ(node.get_delivery_count(), 1U);
  ASSERT_TRUE(peer->replace_credentials(make_config(2).credentials));
  expect_clean_delivery(peer, session, node, 2);
}

// A worker can still hold a request of the first process.
TEST_F(SecurityTest, SessionOfARevokedKeyStaysFencedBesideASuccessorWithAnotherKey) {
  for (const bool is_revoked_first : {true, false}) {
    SCOPED_TRACE(is_revoked_first);
    const TestNode node(make_config(1));
    std::optional<TestNode> peer(std::in_place, make_config(2));
    const Session leaked_session = establish_session(node, *peer);
    const std::string leaked_key = (*peer)->list_certificates().at(0).key_fingerprint;
    if (is_revoked_first) {
      node->set_revoked_keys({leaked_key});
    } else {
      leaked_session.abort_connection();
    }
    peer.emplace(make_config(2));
    // The old session's first flight can go to the successor.
    node.connect_to(*peer);
    std::ignore = leaked_session.send({});
    std::ignore = node.wait_for_reset();
    const Session successor_session = establish_session(node, *peer);
    node->set_revoked_keys({leaked_key});
    EXPECT_TRUE(leaked_session.is_fenced());
    EXPECT_THAT(leaked_session.get_peer_key_fingerprints(), testing::Contains(leaked_key));
    EXPECT_FALSE(successor_session.is_fenced());
  }
}

TEST_F(SecurityTest, RemovingAnAuthorityClosesAnOpenConnection) {
  const TestNode node(make_config(1));
  const TestNode peer(make_config(2));
  const Session session = establish_session(peer, node);
  const CertificateAuthority next_authority = unwrap_result(create_certificate_authority("next"));
  ASSERT_TRUE(node->replace_credentials(unwrap_result(issue_credentials(next_authority, "daemon.1"))));
  send_messages(session, 1, 1);
  expect_disconnection(session, "certificate");
  EXPECT_EQ(node.get_delivery_count(), 1U);
}

TEST_F(SecurityTest, ReplayedFirstFlightNeitherDeliversNorReplacesTheConnection) {
  const TestNode server(make_config(1));
  const TestNode client(environment.make_client_config("client.1"));
  const Session session = establish_session(client, server);
  const TcpRelay relay(server->get_listen_address());
  client.connect_to("daemon.1", relay.get_address());
  session.abort_connection();
  send_messages(session, 1, 1);
  expect_clean_delivery(client, session, server, 2);
  ASSERT_EQ(server->get_metrics().resumed_tls_handshakes, 1U);

  const TcpSocket socket = TcpSocket::connect_to(server->get_listen_address());
  socket.write_all(relay.get_captured_bytes(Direction::to_target));
  ASSERT_TRUE(wait_until([&] { return socket.is_closed_by_peer(); }));
  send_messages(session, 2, 1);
  expect_clean_delivery(client, session, server, 3);
  EXPECT_EQ(server->get_metrics().resumed_tls_handshakes, 1U);
  EXPECT_EQ(get_connection_count(session), 2U);
}

TEST_F(SecurityTest, CrossingReconnectsNeverNeedCertificates) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session outbound = establish_session(pair.open_first_session());
  const Session inbound = establish_session(pair.open_second_session());
  const TcpRelay relay_to_first(pair.first->get_listen_address());
  const TcpRelay relay_to_second(pair.second->get_listen_address());
  pair.relay_to_first.set_target(relay_to_first.get_address());
  pair.relay_to_second.set_target(relay_to_second.get_address());
  for (std::uint64_t count = 1; count < 20; ++count) {
    pair.set_partitioned(true);
    for (const auto& [session, relay] :
         {std::pair(outbound, &pair.relay_to_second), {inbound, &pair.relay_to_first}}) {
      const std::size_t dial_count = relay->get_counters().accepted_connections;
      session.abort_connection();
      send_messages(session, count, 1);
      ASSERT_TRUE(wait_until([&] { return relay->get_counters().accepted_connections > dial_count; }));
    }
    pair.set_partitioned(false);
    expect_clean_delivery(pair.first, outbound, pair.second, count + 1);
    expect_clean_delivery(pair.second, inbound, pair.first, count + 1);
    std::this_thread::sleep_for(110ms);  // The abort of a younger connection would increase the backoff.
  }
  // A ClientHello carries the ALPN name in plain text.
  for (const TcpRelay* relay : {&relay_to_first, &relay_to_second})
    EXPECT_THAT(relay->get_captured_bytes(Direction::to_target), testing::Not(HasSubstr("seqlink/2")));
}

TEST_F(SecurityTest, RefusesACertificateOutsideItsValidity) {
  for (const CertificateValidity validity :
       {CertificateValidity{-48h, -24h}, CertificateValidity{24h, 48h}}) {
    MessengerConfig config = make_config(2);
    config.credentials = unwrap_result(issue_credentials(environment.authority, "daemon.2", validity));
    // A process may already refuse its own certificate at startup.
    const auto get_startup_error = [&] {
      const auto result = Messenger::create(config, {});
      return result ? std::string() : result.error().message;
    };
    const std::string error = get_startup_error();
    EXPECT_THAT(error.empty() ? expect_refusal(config) : error, HasSubstr("certificate"));
  }
}

TEST_F(SecurityTest, RefusesAPeerWithAnotherName) {
  const TestNode node(make_config(1));
  const TestNode other(make_config(3));
  const Session session = node.connect_to("daemon.2", other->get_listen_address());
  send_messages(session, 0, 1);
  ASSERT_TRUE(wait_until([&] { return node->get_metrics().failed_handshakes >= 2; }));
  EXPECT_THAT(session.get_status().last_connection_error, HasSubstr("daemon.3"));
  EXPECT_EQ(other.get_delivery_count(), 0U);
  EXPECT_EQ(other->get_metrics().handshakes, 0U);
  const TestNode peer(make_config(2));
  node.connect_to(peer);
  expect_clean_delivery(node, session, peer, 1);
}

TEST_F(SecurityTest, AuthorityIsReplacedWithoutAReset) {
  const TestNode first(make_config(1));
  const TestNode second(make_config(2));
  const Session session = establish_session(first, second);
  EXPECT_FALSE(first->replace_credentials(make_config(2).credentials));
  const CertificateAuthority next_authority = unwrap_result(create_certificate_authority("next"));
  std::uint64_t count = 1;
  // Trust both authorities, change the certificates, then drop the old authority.
  for (int step = 0; step < 3; ++step) {
    for (const TestNode* node : {&first, &second}) {
      Credentials credentials = unwrap_result(
          issue_credentials(step == 0 ? environment.authority : next_authority, (*node)->get_name()));
      credentials.ca_certificate_pem =
          next_authority.certificate_pem + (step < 2 ? environment.authority.certificate_pem : "");
      ASSERT_TRUE((*node)->replace_credentials(credentials));
      session.abort_connection();
      send_messages(session, count, 1);
      expect_clean_delivery(first, session, second, ++count);
    }
  }
}

TEST_F(SecurityTest, CredentialsSurviveSaveAndLoadWithPrivateKeyFiles) {
  const std::filesystem::path directory = environment.directory / "credentials";
  const Credentials credentials = make_config(1).credentials;
  ASSERT_TRUE(save_certificate_authority(directory, environment.authority));
  ASSERT_TRUE(save_credentials(directory, "daemon.1", credentials));
  EXPECT_EQ(unwrap_result(load_certificate_authority(directory)).private_key_pem,
            environment.authority.private_key_pem);
  EXPECT_EQ(unwrap_result(load_credentials(directory, "daemon.1")).certificate_pem,
            credentials.certificate_pem);
  for (const char* file_name : {"ca.key", "daemon.1.key"}) {
    EXPECT_EQ(std::filesystem::status(directory / file_name).permissions(), std::filesystem::perms{0600});
  }
  EXPECT_EQ(get_error_code(load_credentials(directory, "daemon.2")), ErrorCode::not_found);
  EXPECT_FALSE(save_credentials(directory, "../daemon.1", credentials));
  // The files of this name would replace those of the authority.
  EXPECT_FALSE(save_credentials(directory, "ca", credentials));
}

TEST_F(SecurityTest, UnauthenticatedInputClosesOnlyItsConnection) {
  RelayedPair pair(make_config(1), make_short_timeout_config(2));
  const Session session = establish_session(pair.open_first_session());
  const std::string recorded_stream = pair.relay_to_second.get_captured_bytes(Direction::to_target);
  std::string random_bytes(100 * kKiB, '\0');
  std::ranges::generate(random_bytes, std::minstd_rand(1));
  const std::vector<std::string> inputs = {
      "",           "GET / HTTP/1.1\r\n\r\n",       std::string("\x16\x03\x01\xff\xff") + random_bytes,
      random_bytes, recorded_stream.substr(0, 100), recorded_stream};
  std::vector<TcpSocket> sockets;
  for (std::size_t index = 0; index < 50 * inputs.size(); ++index) {
    sockets.push_back(TcpSocket::connect_to(pair.second->get_listen_address()));
    sockets.back().write_all(inputs[index % inputs.size()]);
  }
  const TestNode late_peer(make_config(3));
  establish_session(late_peer, pair.second);
  for (const TcpSocket& socket : sockets) ASSERT_TRUE(wait_until([&] { return socket.is_closed_by_peer(); }));
  send_messages(session, 1, 10);
  expect_clean_delivery(pair.first, session, pair.second, 11);
  EXPECT_EQ(pair.second->list_sessions().size(), 2U);
}

TEST_F(SecurityTest, CorruptRecordClosesOnlyItsConnection) {
  for (const Security security : {Security::encrypted, Security::crc}) {
    const auto make_secured_config = [&](std::size_t index) {
      MessengerConfig config = make_config(index);
      config.security = security;
      return config;
    };
    const TestNode node(make_secured_config(0));
    const TestNode bystander(make_secured_config(1));
    const Session bystander_session = establish_session(bystander, node);
    // One connection for each byte of a record: its length, its frames and its integrity check.
    std::deque<TestNode> peers;
    std::deque<TcpRelay> relays;
    for (std::size_t offset = 0; offset < 48; ++offset) {
      TcpRelay& relay = relays.emplace_back(node->get_listen_address());
      const TestNode& peer = peers.emplace_back(make_secured_config(100 + offset));
      const Session session = establish_session(peer.connect_to("daemon.0", relay.get_address()));
      relay.inject_fault({FaultKind::corrupt, Direction::to_target, offset});
      send_messages(session, 1, 3);
    }
    for (const TestNode& peer : peers) {
      const Session session = peer.open_session("daemon.0");
      expect_clean_delivery(peer, session, node, 4);
      EXPECT_GT(get_connection_count(session), 1U);
    }
    EXPECT_GT(node->get_metrics().protocol_errors, 0U);
    EXPECT_EQ(get_connection_count(bystander_session), 1U);
  }
}

}  // namespace
}  // namespace seqlink::test
