#include "client/protocol.h"

#include <gmock/gmock.h>

namespace seqlink::client {
namespace {

proto::Request make_put_request(std::size_t key_bytes, std::size_t value_bytes) {
  proto::Request request;
  request.set_client_id(std::string(kClientIdBytes, 'c'));
  request.set_request_number(7);
  request.mutable_write()->set_key(std::string(key_bytes, 'k'));
  request.mutable_write()->set_value(std::string(value_bytes, 'v'));
  return request;
}

TEST(ProtocolTest, DecodesOnlyItsOwnVersionAndType) {
  Message message = encode_message(MessageType::request, make_put_request(1, 0));
  proto::Request request;
  ASSERT_TRUE(decode_message(message, MessageType::request, request));
  EXPECT_TRUE(request.write().has_value()) << "an empty value must not turn a put into a delete";
  EXPECT_FALSE(decode_message(message, MessageType::response, request));
  message.payload = Payload::copy_from("\xff");
  EXPECT_FALSE(decode_message(message, MessageType::request, request));
  message.header = MessageHeader::copy_from(std::array<std::uint8_t, 2>{2, 1});
  EXPECT_EQ(get_message_type(message).error().message, "client protocol version is 2, expected 1");
}

TEST(ProtocolTest, EnforcesLimitsAtTheirBoundaries) {
  EXPECT_TRUE(validate_request(make_put_request(kMaxKeyBytes, kMaxValueBytes)));
  EXPECT_FALSE(validate_request(make_put_request(0, 1)));
  EXPECT_FALSE(validate_request(make_put_request(kMaxKeyBytes + 1, 1)));
  EXPECT_FALSE(validate_request(make_put_request(1, kMaxValueBytes + 1)));
  EXPECT_FALSE(validate_request({}));
  proto::Request finished_request = make_put_request(1, 1);
  finished_request.set_first_pending_number(8);
  EXPECT_FALSE(validate_request(finished_request));
}

TEST(ProtocolTest, RefusesManyFieldsWithoutParsingThem) {
  proto::Request request;
  for (int index = 0; index < 100'000; ++index) request.mutable_admin()->add_names();
  proto::Request decoded;
  EXPECT_FALSE(decode_request(encode_message(MessageType::request, request), decoded));
  EXPECT_EQ(decoded.admin().names_size(), 0);
  request.mutable_admin()->mutable_names()->DeleteSubrange(0, 90'000);
  EXPECT_TRUE(decode_request(encode_message(MessageType::request, request), decoded));
  request = make_put_request(kMaxKeyBytes, kMaxValueBytes);
  request.mutable_write()->set_expected_value(request.write().value());
  EXPECT_TRUE(decode_request(encode_message(MessageType::request, request), decoded));
}

TEST(ProtocolTest, OnlyAdministratorsChangeDaemons) {
  proto::Request request;
  request.mutable_admin()->set_operation(map::proto::AdminRequest::RETIRE);
  EXPECT_TRUE(authorize_request(request, "admin.0#1f"));
  for (const char* name : {"client.0#1f", "daemon.0#1f", "admin", "administrator.0"}) {
    EXPECT_FALSE(authorize_request(request, name)) << name;
  }
  request.mutable_admin()->set_operation(map::proto::AdminRequest::LIST);
  EXPECT_TRUE(authorize_request(request, "client.0#1f"));
}

}  // namespace
}  // namespace seqlink::client
