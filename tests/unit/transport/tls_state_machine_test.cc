// A peer that knows the handshake's keys deviates from the protocol.
#include "unit/transport/scripted_tls_peer.h"
#include "unit/transport/setup_fixture.h"

namespace seqlink::transport {
namespace {

using enum TlsMessageType;
using Body = ScriptedTlsPeer::Body;
using namespace std::string_view_literals;

// The parameter is the role of the scripted peer.
class TlsStateMachineTest : public SetupTest, public testing::WithParamInterface<TlsRole> {
 protected:
  // A new peer that has sent the valid messages before `next_type`.
  ScriptedTlsPeer& start_peer(TlsMessageType next_type) {
    peer.emplace(*second.authenticator->get_tls_context(), GetParam(),
                 first.authenticator->get_tls_context());
    for (std::size_t index = 0; sequence[index] != next_type; ++index) peer->send_message(sequence[index]);
    return *peer;
  }

  void send_messages_after(TlsMessageType type) {
    std::for_each(std::ranges::find(sequence, type) + 1, sequence.end(),
                  [&](TlsMessageType next_type) { peer->send_message(next_type); });
  }

  // These two return the error of the handshake.
  std::string run_sequence(const std::vector<TlsMessageType>& types) {
    start_peer(hello);
    for (const TlsMessageType type : types) peer->send_message(type);
    return peer->get_error_message();
  }
  std::string run_with_edit(TlsMessageType type, const std::function<void(Body&)>& edit_body) {
    Body body = start_peer(type).make_body(type);
    edit_body(body);
    peer->send_message(type, body);
    send_messages_after(type);
    return peer->get_error_message();
  }

  const std::vector<TlsMessageType> sequence = ScriptedTlsPeer::list_valid_sequence(GetParam());
  const TlsMessageType hello = sequence.front();
  std::optional<ScriptedTlsPeer> peer;
};

TEST_P(TlsStateMachineTest, FinishesOnlyWithTheLastMessageOfTheValidSequence) {
  EXPECT_TRUE(start_peer(finished).is_running()) << peer->get_error_message();
  peer->send_message(finished);
  ASSERT_TRUE(peer->is_accepted()) << peer->get_error_message();
  EXPECT_EQ((*peer->result)->peer_chain.front().name, second.name);
}

// This covers each skipped, repeated and reordered message.
TEST_P(TlsStateMachineTest, RefusesEachOtherMessageTypeAtEachStep) {
  for (const TlsMessageType expected_type : sequence) {
    for (int value = 0; value < 26; ++value) {
      const auto type = static_cast<TlsMessageType>(value);
      if (type == expected_type) continue;
      start_peer(expected_type).send_message(type);
      EXPECT_THAT(peer->get_error_message(), HasSubstr("expected " + describe_message_type(expected_type)))
          << value;
    }
  }
}

TEST_P(TlsStateMachineTest, RefusesAValidFinishedWithoutAuthentication) {
  for (const std::set<TlsMessageType>& omitted :
       {std::set{certificate}, std::set{certificate_verify}, std::set{certificate, certificate_verify}}) {
    std::vector<TlsMessageType> types = sequence;
    std::erase_if(types, [&](TlsMessageType type) { return omitted.contains(type); });
    EXPECT_THAT(run_sequence(types), HasSubstr("unexpected message"));
  }
  EXPECT_THAT(run_with_edit(certificate, [](Body& body) { body.assign(4, {}); }),
              HasSubstr("did not return a certificate"));
}

TEST_P(TlsStateMachineTest, RefusesEachTruncatedOrExtendedMessage) {
  for (const TlsMessageType type : sequence) {
    EXPECT_NE(run_with_edit(type, [](Body& body) { body.emplace_back(); }), "");
    const std::size_t size = start_peer(type).make_body(type).size();
    for (std::size_t removed_count = 1; removed_count <= size; ++removed_count) {
      EXPECT_NE(
          run_with_edit(type,
                        [&](Body& body) { body.resize(body.size() - std::min(removed_count, body.size())); }),
          "")
          << describe_message_type(type) << " without " << removed_count << " bytes";
    }
  }
}

TEST_P(TlsStateMachineTest, RefusesAnInvertedBitInEachByteOfTheAuthentication) {
  for (const TlsMessageType type : {certificate, certificate_verify, finished}) {
    const std::size_t size = start_peer(type).make_body(type).size();
    for (std::size_t offset = 0; offset < size; ++offset) {
      EXPECT_NE(run_with_edit(type, [&](Body& body) { body[offset % body.size()] ^= std::byte{0x10}; }), "")
          << describe_message_type(type) << " at " << offset;
    }
  }
}

TEST_P(TlsStateMachineTest, RefusesASignatureOfAnotherKeyRoleOrHandshake) {
  const auto expect_refusal = [&](const std::function<Body()>& make_body) {
    EXPECT_THAT(run_with_edit(certificate_verify, [&](Body& body) { body = make_body(); }),
                HasSubstr("bad signature"));
  };
  const auto get_key = [](const Process& process) {
    return &process.authenticator->get_tls_context()->get_private_key();
  };
  expect_refusal([&] { return peer->make_certificate_verify(*get_key(first), GetParam()); });
  const TlsRole other_role = GetParam() == TlsRole::dialer ? TlsRole::acceptor : TlsRole::dialer;
  expect_refusal([&] { return peer->make_certificate_verify(*get_key(second), other_role); });
  expect_refusal(
      [earlier_body = start_peer(certificate_verify).make_body(certificate_verify)] { return earlier_body; });
}

TEST_P(TlsStateMachineTest, RefusesASignatureSchemeThatDoesNotFitTheKey) {
  // ECDSA with SHA-1, with P-384 and with P-521, Ed25519, and RSA with both paddings.
  for (const unsigned code : {0x0203U, 0x0503U, 0x0603U, 0x0807U, 0x0401U, 0x0804U, 0U}) {
    const auto set_scheme = [&](Body& body) {
      body[0] = static_cast<std::byte>(code >> 8U);
      body[1] = static_cast<std::byte>(code);
    };
    EXPECT_THAT(run_with_edit(certificate_verify, set_scheme),
                HasSubstr("is not allowed for the peer's key"));
  }
}

TEST_P(TlsStateMachineTest, RefusesAKeyShareOfLowOrder) {
  X25519Point minus_one;
  minus_one.fill(0xff);
  minus_one.front() = 0xec;
  minus_one.back() = 0x7f;
  const X25519Point order_8{0xe0, 0xeb, 0x7a, 0x7c, 0x3b, 0x41, 0xb8, 0xae, 0x16, 0x56, 0xe3,
                            0xfa, 0xf1, 0x9f, 0xc4, 0x6a, 0xda, 0x09, 0x8d, 0xeb, 0x9c, 0x32,
                            0xb1, 0xfd, 0x86, 0x62, 0x05, 0x16, 0x5f, 0x49, 0xb8, 0x00};
  for (const X25519Point& point : {X25519Point{0}, X25519Point{1}, minus_one, order_8}) {
    start_peer(hello).key_share = point;
    peer->send_message(hello);
    EXPECT_THAT(peer->get_error_message(), HasSubstr("low order"));
  }
}

TEST_P(TlsStateMachineTest, UsesANewKeyShareInEachHandshake) {
  const auto earlier_share = start_peer(certificate).target_share;
  EXPECT_NE(start_peer(certificate).target_share, earlier_share);
}

TEST_P(TlsStateMachineTest, RefusesBytesThatShareARecordWithTheMessageBeforeAKeyChange) {
  for (const TlsMessageType type : {hello, finished}) {
    const Body body = start_peer(type).make_body(type);
    peer->send_message(type, body, get_text_bytes("\x0b"));
    EXPECT_THAT(peer->get_error_message(), HasSubstr("does not end its record"));
  }
}

TEST_P(TlsStateMachineTest, RefusesInvalidRecordsAfterTheHello) {
  const std::map<std::string_view, std::string_view> errors{
      {"\x16\x03\x03\x00\x01\x0b"sv, "unexpected record of type 22"},
      {"\x17\x03\x03\x00\x00"sv, "shorter than its tag"},
      {"\x17\x03\x03\x40\x12"sv, "expected at most 16401"},
      {"\x14\x03\x03\x00\x00"sv, "a record is empty"},
      {"\x14\x03\x03\x00\x01\x02"sv, "unexpected change_cipher_spec"},
      {"\x14\x03\x03\x00\x01\x01\x14\x03\x03\x00\x01\x01"sv, "unexpected change_cipher_spec"},
      {"\x15\x03\x03\x00\x01\x02"sv, "malformed alert"},
      {"\x15\x03\x03\x00\x02\x02\x30"sv, "alert unknown ca"},
      {"\x15\x03\x03\x00\x02\x01\x00"sv, "alert close notify"},
      {"GET / HTTP/1.1"sv, "wrong version number"}};
  for (const auto& [bytes, error] : errors) {
    start_peer(certificate).send_bytes(get_text_bytes(bytes));
    EXPECT_THAT(peer->get_error_message(), HasSubstr(error));
  }
  for (const int type : {0, 20, 23}) {
    start_peer(certificate).send_record(static_cast<TlsContentType>(type), get_text_bytes("\x01"));
    EXPECT_THAT(peer->get_error_message(), HasSubstr("unexpected encrypted record"));
  }
  start_peer(certificate).send_record(TlsContentType::handshake, get_text_bytes("\x0b\x00\x40\x01"sv));
  EXPECT_THAT(peer->get_error_message(), HasSubstr("excessive message size"));
}

TEST_P(TlsStateMachineTest, RefusesAnAlteredOrRepeatedRecord) {
  for (const bool is_repeated : {false, true}) {
    Body record = start_peer(certificate).make_record(TlsContentType::handshake, get_text_bytes("\x0b"));
    if (is_repeated) peer->send_bytes(record);
    if (!is_repeated) record[kTlsRecordHeaderBytes] ^= std::byte{1};
    EXPECT_TRUE(peer->is_running());
    peer->send_bytes(record);
    EXPECT_THAT(peer->get_error_message(), HasSubstr("integrity check"));
  }
}

INSTANTIATE_TEST_SUITE_P(Roles, TlsStateMachineTest, testing::Values(TlsRole::dialer, TlsRole::acceptor),
                         [](const auto& role) {
                           return role.param == TlsRole::dialer ? "Dialer" : "Acceptor";
                         });

using TlsAcceptorTest = SetupTest;

TEST_F(TlsAcceptorTest, AsksForAKeyShareOnlyOnce) {
  ScriptedTlsPeer peer(*second.authenticator->get_tls_context(), TlsRole::dialer,
                       first.authenticator->get_tls_context());
  Body body = peer.make_body(client_hello);
  body[body.size() - sizeof(X25519Point) - 3] = std::byte{0x17};  // The share's group.
  peer.send_message(client_hello, body);
  EXPECT_EQ(peer.retry_request_count, 1);
  peer.send_message(client_hello, body);
  EXPECT_THAT(peer.get_error_message(), HasSubstr("the second ClientHello has no key share"));
}

using TlsDialerTest = SetupTest;

TEST_F(TlsDialerTest, RefusesAHelloRetryRequest) {
  ScriptedTlsPeer peer(*second.authenticator->get_tls_context(), TlsRole::acceptor,
                       first.authenticator->get_tls_context());
  Body body;
  TlsWriter writer(body);
  write_hello_retry_request(writer, {});
  peer.send_message(server_hello, body);
  EXPECT_THAT(peer.get_error_message(), HasSubstr("malformed key_share"));
}

TEST_F(TlsDialerTest, RefusesAProtocolThatItHasNotOfferedForSelection) {
  for (const std::string_view protocol : {kCrcProtocol, kDaemonMarker}) {
    ScriptedTlsPeer peer(*second.authenticator->get_tls_context(), TlsRole::acceptor,
                         first.authenticator->get_tls_context());
    peer.send_message(server_hello);
    Body body;
    TlsWriter writer(body);
    write_encrypted_extensions(writer, protocol);
    peer.send_message(encrypted_extensions, body);
    EXPECT_EQ(peer.get_error_message(), "the peer selected no seqlink protocol");
  }
}

}  // namespace
}  // namespace seqlink::transport
