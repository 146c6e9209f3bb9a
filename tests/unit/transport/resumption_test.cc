// Reconnects without TLS: replays, lost and crossing flights, refusals, and the documented key derivation.
#include <openssl/kdf.h>

#include <set>

#include "unit/transport/setup_fixture.h"

namespace seqlink::transport {
namespace {

class ResumptionTest : public SetupTest {
 protected:
  void SetUp() override { ASSERT_FALSE(is_next_dial_resumed(first, second)); }
};

TEST_F(ResumptionTest, LaterDialsAreResumedInBothDirectionsWithNewKeys) {
  std::set<std::string> records;
  for (int round = 0; round < 9; ++round) {
    Dial dial(round % 3 == 0 ? second : first, round % 3 == 0 ? first : second);
    dial.send_first_record();
    const std::string record = read_socket(dial.acceptor.socket, MSG_PEEK).substr(sizeof(ResumeRequest));
    EXPECT_TRUE(records.insert(record).second);
    EXPECT_THAT(record, testing::Not(HasSubstr("request")));
    dial.answer_first_record();
  }
  EXPECT_EQ(first.authenticator->get_resumption_count(), 9U);
  EXPECT_EQ(second.authenticator->get_resumption_count(), 9U);
}

TEST_F(ResumptionTest, FirstFlightIsAcceptedOnce) {
  const std::string flight = Dial(first, second).take_first_flight();
  EXPECT_TRUE(is_flight_accepted(flight, second));
  EXPECT_FALSE(is_flight_accepted(flight, second));
  EXPECT_TRUE(is_next_dial_resumed(first, second));
}

TEST_F(ResumptionTest, DelayedFlightIsRefusedAfterAnyLaterConnection) {
  std::string flight = Dial(first, second).take_first_flight();
  EXPECT_TRUE(is_next_dial_resumed(first, second));
  EXPECT_FALSE(is_flight_accepted(flight, second));

  flight = Dial(first, second).take_first_flight();
  EXPECT_TRUE(is_next_dial_resumed(second, first));
  EXPECT_FALSE(is_flight_accepted(flight, second));

  flight = Dial(first, second).take_first_flight();
  EXPECT_FALSE(is_next_dial_resumed(create_process(first.name), second));
  EXPECT_FALSE(is_flight_accepted(flight, second));
}

TEST_F(ResumptionTest, FlightIsRefusedByItsSenderAndByOtherPeers) {
  const Process third = create_process("daemon.3");
  EXPECT_FALSE(is_next_dial_resumed(first, third));
  const std::string flight = Dial(first, second).take_first_flight();
  EXPECT_FALSE(is_flight_accepted(flight, first));
  EXPECT_FALSE(is_flight_accepted(flight, third));
  EXPECT_TRUE(is_flight_accepted(flight, second));
}

TEST_F(ResumptionTest, DamagedRequestIsRefusedAndConsumesNoIndex) {
  const std::string flight = Dial(first, second).take_first_flight();
  for (std::size_t offset = 0; offset < sizeof(ResumeRequest); ++offset) {
    std::string damaged_flight = flight;
    damaged_flight[offset] ^= 1;
    EXPECT_FALSE(is_flight_accepted(damaged_flight, second)) << "offset " << offset;
  }
  EXPECT_TRUE(is_flight_accepted(flight, second));
}

TEST_F(ResumptionTest, CrcModeEncryptsOnlyTheFirstRecord) {
  const Process dialer = create_process("daemon.3", Security::crc);
  const Process acceptor = create_process("daemon.4", Security::crc);
  EXPECT_FALSE(is_next_dial_resumed(dialer, acceptor));
  Dial dial(dialer, acceptor);
  dial.send_first_record();
  EXPECT_THAT(read_socket(dial.acceptor.socket, MSG_PEEK), testing::Not(HasSubstr("request")));
  dial.answer_first_record();
  dial.dialer.send_text("later");
  EXPECT_THAT(read_socket(dial.acceptor.socket, MSG_PEEK), HasSubstr("later"));
  EXPECT_EQ(unwrap_result(dial.acceptor.receive_text()), "later");
}

TEST_F(ResumptionTest, DamagedReplyIsRefusedInCrcMode) {
  const Process dialer = create_process("daemon.3", Security::crc);
  const Process acceptor = create_process("daemon.4", Security::crc);
  for (std::size_t offset = 0; offset < sizeof(AcceptorReply); ++offset) {
    EXPECT_FALSE(is_next_dial_resumed(dialer, acceptor));
    Dial dial(dialer, acceptor);
    dial.send_first_record();
    ASSERT_EQ(dial.acceptor.run_step(), State::established);
    dial.acceptor.send_text("reply");
    std::string reply = read_socket(dial.dialer.socket);
    reply[offset] ^= 1;
    write_socket(dial.acceptor.socket, reply);
    EXPECT_EQ(get_error(dial.dialer.receive_text()).code, ErrorCode::protocol_error) << "offset " << offset;
  }
}

TEST_F(ResumptionTest, FlightAndReplyMayArriveOneByteAtATime) {
  Dial dial(first, second);
  for (const char byte : dial.take_first_flight()) {
    EXPECT_FALSE(dial.acceptor.result.connection);
    write_socket(dial.dialer.socket, {&byte, 1});
    unwrap_result(dial.acceptor.run_step());
  }
  ASSERT_EQ(to_text(dial.acceptor.result.first_frames), "request");
  dial.acceptor.send_text("reply");
  std::string text;
  for (const char byte : read_socket(dial.dialer.socket)) {
    write_socket(dial.acceptor.socket, {&byte, 1});
    text += unwrap_result(dial.dialer.receive_text());
  }
  EXPECT_EQ(text, "reply");
}

TEST_F(ResumptionTest, ManyLostFlightsAndRepliesKeepTheSecret) {
  for (int count = 0; count < 2000; ++count) {
    Dial dial(first, second);
    dial.send_first_record();
    if (count < 10) unwrap_result(dial.acceptor.run_step());
    ::shutdown(dial.acceptor.socket, SHUT_WR);
    ASSERT_EQ(get_error(dial.dialer.receive_text()).code, ErrorCode::io_error);
  }
  EXPECT_TRUE(is_next_dial_resumed(first, second));
}

TEST_F(ResumptionTest, CrossingResumptionsKeepTheSecret) {
  Dial outbound(first, second);
  Dial inbound(second, first);
  for (Dial* dial : {&outbound, &inbound}) dial->send_first_record();
  for (Dial* dial : {&outbound, &inbound}) EXPECT_EQ(dial->acceptor.run_step(), State::established);
  EXPECT_TRUE(is_next_dial_resumed(first, second));
  EXPECT_TRUE(is_next_dial_resumed(second, first));
}

TEST_F(ResumptionTest, CrossingCertificateHandshakesLeaveACommonSecret) {
  for (int round = 0; round < 8; ++round) {
    const Process third = create_process(fmt::format("other.{}", round));
    Dial outbound(first, third);
    Dial inbound(third, first);
    for (Dial* dial : {&outbound, &inbound}) dial->send_first_record();
    for (Dial* dial : {&outbound, &inbound}) dial->answer_first_record();
    const std::string outbound_flight = Dial(first, third).take_first_flight();
    EXPECT_TRUE(is_flight_accepted(Dial(third, first).take_first_flight(), first));
    EXPECT_TRUE(is_flight_accepted(outbound_flight, third));
  }
}

TEST_F(ResumptionTest, RestartedPeerRefusesAndTheNextDialUsesCertificates) {
  const Process restarted = create_process(second.name);
  Dial dial(first, restarted);
  dial.send_first_record();
  EXPECT_EQ(dial.acceptor.run_step(), State::needs_refusal);
  EXPECT_EQ(get_error(dial.dialer.receive_text()).code, ErrorCode::unavailable);
  EXPECT_FALSE(is_next_dial_resumed(first, restarted));
  EXPECT_TRUE(is_next_dial_resumed(first, restarted));
}

TEST_F(ResumptionTest, LateRefusalKeepsANewerSecret) {
  const Process restarted = create_process(second.name);
  Dial dial(first, restarted);
  dial.send_first_record();
  EXPECT_EQ(dial.acceptor.run_step(), State::needs_refusal);
  EXPECT_FALSE(is_next_dial_resumed(restarted, first));
  EXPECT_EQ(get_error(dial.dialer.receive_text()).code, ErrorCode::unavailable);
  EXPECT_TRUE(is_next_dial_resumed(first, restarted));
}

SecretChain::Seed make_seed() { return {{1, 2}, {{3, 4, 5, 6}}, {{7, 8, 9, 10}}}; }

TEST(SecretChainTest, UsedSecretIsErasedOnBothSides) {
  SecretChain dialer(make_seed());
  SecretChain acceptor(make_seed());
  const std::string secret = to_text(get_object_bytes(make_seed().secret));
  EXPECT_THAT(to_text(get_object_bytes(dialer)), HasSubstr(secret));
  ResumeRequest request;
  std::ignore = dialer.create_request(request);
  unwrap_result(acceptor.accept_request(request));
  for (const SecretChain* chain : {&dialer, &acceptor})
    EXPECT_THAT(to_text(get_object_bytes(*chain)), testing::Not(HasSubstr(secret)));
}

TEST(SecretChainTest, RefusesAnIndexBeyondTheSkipLimit) {
  SecretChain dialer(make_seed());
  dialer.skip_to_index(SecretChain::kMaxSkippedCount);
  std::array<ResumeRequest, 2> requests;
  for (ResumeRequest& request : requests) std::ignore = dialer.create_request(request);
  SecretChain acceptor(make_seed());
  EXPECT_EQ(get_error(acceptor.accept_request(requests[1])).code, ErrorCode::unavailable);
  EXPECT_TRUE(acceptor.accept_request(requests[0]));
}

std::string expand_with_openssl(std::string key, std::string info, std::size_t size) {
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> algorithm(EVP_KDF_fetch(nullptr, "HKDF", nullptr),
                                                                    EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(algorithm.get()),
                                                                          EVP_KDF_CTX_free);
  std::string digest = "SHA256";
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string("digest", digest.data(), 0), OSSL_PARAM_construct_int("mode", &mode),
      OSSL_PARAM_construct_octet_string("key", key.data(), key.size()),
      OSSL_PARAM_construct_octet_string("info", info.data(), info.size()), OSSL_PARAM_construct_end()};
  std::string output(size, '\0');
  EXPECT_EQ(
      EVP_KDF_derive(context.get(), reinterpret_cast<unsigned char*>(output.data()), size, parameters.data()),
      1);
  return output;
}

TEST(SecretChainTest, FollowsTheDocumentedDerivation) {
  const auto encode = [](const auto& object) { return to_text(get_object_bytes(object)); };
  SecretChain chain(make_seed());
  chain.skip_to_index(1);
  ResumeRequest request;
  const ConnectionSecrets secrets = chain.create_request(request);
  const std::string chain_secret = expand_with_openssl(encode(make_seed().secret), "seqlink2 next", 32);
  EXPECT_EQ(encode(secrets), expand_with_openssl(chain_secret, "seqlink2 dial" + encode(request.random), 64));
  EXPECT_EQ(encode(request.tag), expand_with_openssl(encode(make_seed().request_key),
                                                     "seqlink2 request" + encode(request).substr(0, 48), 16));
  AcceptorReply reply;
  const Secret traffic_secret = seal_reply(reply, secrets.reply_secret);
  EXPECT_EQ(
      encode(traffic_secret) + encode(reply.tag),
      expand_with_openssl(encode(secrets.reply_secret), "seqlink2 reply" + encode(reply).substr(0, 32), 48));
}

}  // namespace
}  // namespace seqlink::transport
