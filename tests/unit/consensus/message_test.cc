#include "consensus/message.h"

#include "unit/consensus/replica_fixture.h"

namespace seqlink::consensus {
namespace {

using testing::HasSubstr;

PeerMessage make_append() {
  return {.type = MessageType::append,
          .is_reply_requested = true,
          .term = {4},
          .run_id = {5, 6},
          .echoed_run_id = {7, 8},
          .round = 9,
          .position = make_position(2, 10),
          .index = {11},
          .entries = {{{3}, {11}, {}}, {{4}, {12}, Payload::copy_from("value")}}};
}

std::string get_decode_error(std::string_view bytes) {
  const auto message = decode_message(Payload::copy_from(bytes));
  return message ? "no error" : message.error().message;
}

TEST(ConsensusMessageTest, DecodesWhatWasEncoded) {
  const PeerMessage decoded = decode_message(encode_message(make_append())).value();
  EXPECT_EQ(to_string(decoded), to_string(make_append()));
  EXPECT_EQ(decoded.run_id, make_append().run_id);
  EXPECT_EQ(decoded.echoed_run_id, make_append().echoed_run_id);
  EXPECT_EQ(decoded.entries.at(0).get_position(), make_position(3, 11));
  EXPECT_EQ(decoded.entries.at(1).data.get_text(), "value");
}

TEST(ConsensusMessageTest, RefusesEveryTruncationAndTrailingBytes) {
  const std::string bytes(encode_message(make_append()).get_text());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THAT(get_decode_error(bytes.substr(0, size)), HasSubstr("consensus message")) << size;
  }
  EXPECT_THAT(get_decode_error(bytes + "x"), HasSubstr("1 bytes follow"));
}

TEST(ConsensusMessageTest, NamesTheUpgradeStepForAMonitorOfRelease03) {
  constexpr std::size_t kListSizeOffset = 100;
  constexpr std::size_t kListOffset = 104;
  // Release 0.3.0 sends no padded term, and release 0.2.0 no log state either.
  for (const int list_bytes : {2, 0}) {
    std::string bytes(encode_message(make_append()).get_text());
    bytes.erase(kListOffset, bytes.at(kListSizeOffset) - list_bytes);
    bytes.at(kListSizeOffset) = static_cast<char>(list_bytes);
    EXPECT_THAT(get_decode_error(bytes), HasSubstr("upgrade every monitor to 0.4.0"));
  }
}

TEST(ConsensusMessageTest, NamesTheBadField) {
  const auto decode_with_byte = [](std::size_t offset, char value) {
    std::string bytes(encode_message(make_append()).get_text());
    bytes.at(offset) = value;
    return get_decode_error(bytes);
  };
  EXPECT_THAT(decode_with_byte(0, 1), HasSubstr("version 1"));
  EXPECT_THAT(decode_with_byte(1, 14), HasSubstr("unknown type 14"));
  EXPECT_THAT(decode_with_byte(3, 1), HasSubstr("unknown flags"));
  EXPECT_THAT(decode_with_byte(15, 127), HasSubstr("term or index"));
  EXPECT_THAT(decode_with_byte(108, 5), HasSubstr("entry term 5"));
  EXPECT_THAT(decode_with_byte(108, 1), HasSubstr("entry term 1"));
}

}  // namespace
}  // namespace seqlink::consensus
