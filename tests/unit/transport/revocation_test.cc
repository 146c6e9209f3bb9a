// The end of trust: revocation, removal of an authority, expiry, and the maximum age of secrets.
#include "unit/transport/setup_fixture.h"

namespace seqlink::transport {
namespace {

using namespace std::chrono_literals;

std::string get_key_fingerprint(const Process& process) {
  return unwrap_result(describe_certificates(process.credentials.certificate_pem)).at(0).key_fingerprint;
}

class RevocationTest : public SetupTest {
 protected:
  // Expects that end_trust closes the connections of `second` with `first`, whichever side has dialed them
  // and before their buffered records are read, and that it erases the secret.
  void expect_ended_connections(const std::function<void()>& end_trust, ErrorCode code,
                                const std::string& cause) const {
    Dial accepted(first, second);
    EXPECT_FALSE(accepted.establish_connection());
    Dial dialed(second, first);
    EXPECT_TRUE(dialed.establish_connection());
    accepted.dialer.send_text("buffered");
    const std::string flight = Dial(first, second).take_first_flight();
    end_trust();
    for (const Endpoint* endpoint : {&accepted.acceptor, &dialed.dialer}) {
      const Error error = get_error(endpoint->receive_text());
      EXPECT_EQ(error.code, code);
      EXPECT_THAT(error.message, HasSubstr(cause));
    }
    EXPECT_FALSE(accepted.dialer.receive_text());
    EXPECT_FALSE(is_flight_accepted(flight, second));
    EXPECT_FALSE(second.authenticator->has_secret(first.name));
  }
};

TEST_F(RevocationTest, RevokedKeyLosesItsConnectionsAndIsRefusedInBothDirections) {
  expect_ended_connections([&] { second.authenticator->set_revoked_keys({get_key_fingerprint(first)}); },
                           ErrorCode::permission_denied, "daemon.1 is revoked");
  const Process copy{first.name, first.credentials};
  Dial inbound(copy, second);
  inbound.send_first_record();
  EXPECT_EQ(get_error(inbound.acceptor.run_step()).code, ErrorCode::permission_denied);
  EXPECT_THAT(get_error(inbound.dialer.receive_text()).message, HasSubstr("revoked"));
  Dial outbound(second, copy);
  unwrap_result(outbound.dialer.begin_dial());
  unwrap_result(outbound.acceptor.run_step());
  EXPECT_THAT(get_error(outbound.dialer.run_step()).message, HasSubstr("revoked"));
  EXPECT_FALSE(is_next_dial_resumed(create_process(first.name), second));
}

TEST_F(RevocationTest, OtherCertificateOfTheSameNameKeepsItsConnection) {
  Dial dial(create_process(first.name), second);
  dial.establish_connection();
  second.authenticator->set_revoked_keys({get_key_fingerprint(first)});
  dial.dialer.send_text("later");
  EXPECT_EQ(unwrap_result(dial.acceptor.receive_text()), "later");
}

TEST_F(RevocationTest, RemovedAuthorityEndsConnectionsAndHandshakesInProgress) {
  Dial unfinished(create_process("daemon.3"), second);
  unfinished.send_first_record();
  const Credentials credentials =
      unwrap_result(issue_credentials(unwrap_result(create_certificate_authority("test")), second.name));
  expect_ended_connections([&] { unwrap_result(second.authenticator->replace_credentials(credentials)); },
                           ErrorCode::permission_denied, "was removed");
  EXPECT_EQ(get_error(unfinished.acceptor.run_step()).code, ErrorCode::permission_denied);
}

TEST_F(RevocationTest, ExpiryEndsConnections) {
  const auto expires_at = first.authenticator->list_certificates().at(0).expires_at;
  expect_ended_connections([&] { second.authenticator->expire_associations(expires_at); },
                           ErrorCode::permission_denied, "has expired");
}

TEST_F(RevocationTest, SecretsEndBetweenTheirMinimumAndMaximumAge) {
  const auto start = get_wall_time();
  const auto advance_time = [&] {
    second.authenticator->expire_associations(start + Authenticator::kMinLifetime - 1s);
    EXPECT_TRUE(second.authenticator->has_secret(first.name));
    second.authenticator->expire_associations(get_wall_time() + Authenticator::kMaxLifetime);
  };
  expect_ended_connections(advance_time, ErrorCode::unavailable, "maximum age");
}

TEST_F(RevocationTest, OnlyANewCertificateErasesSecretsAndItKeepsConnections) {
  Dial dial(first, second);
  dial.establish_connection();
  Credentials credentials = first.credentials;
  credentials.ca_certificate_pem += unwrap_result(create_certificate_authority("next")).certificate_pem;
  unwrap_result(first.authenticator->replace_credentials(credentials));
  EXPECT_TRUE(is_next_dial_resumed(first, second));

  const Process renewed = create_process(first.name);
  unwrap_result(first.authenticator->replace_credentials(renewed.credentials));
  Dial next_dial(first, second);
  EXPECT_FALSE(next_dial.establish_connection());
  EXPECT_EQ(second.authenticator->get_peer_certificate(first.name)->key_fingerprint,
            get_key_fingerprint(renewed));
  dial.acceptor.send_text("later");
  EXPECT_EQ(unwrap_result(dial.dialer.receive_text()), "later");
}

}  // namespace
}  // namespace seqlink::transport
