#include "bench/transports/framing.h"

#include <gtest/gtest.h>

#include <vector>

namespace seqlink::bench {
namespace {

std::string encode_frame(const Message& message) {
  const FramePrefix prefix = make_frame_prefix(message);
  return std::string(reinterpret_cast<const char*>(&prefix), sizeof(prefix))
      .append(message.payload.get_text());
}

TEST(ComparisonFramingTest, ReassemblesMessagesSplitAtEveryOffset) {
  const std::string stream = encode_frame({Payload::copy_from("first"), MessageHeader::copy_from(7), 3}) +
                             encode_frame({}) + encode_frame({Payload::copy_from("last")}) + encode_frame({});
  const auto bytes = std::as_bytes(std::span(stream));
  for (std::size_t offset = 0; offset <= bytes.size(); ++offset) {
    FrameDecoder decoder;
    std::string delivered_stream;
    const auto deliver = [&](const Message& message) { delivered_stream += encode_frame(message); };
    ASSERT_TRUE(decoder.consume_bytes(bytes.first(offset), deliver));
    ASSERT_TRUE(decoder.consume_bytes(bytes.subspan(offset), deliver));
    ASSERT_EQ(delivered_stream, stream) << "offset " << offset;
  }
}

TEST(ComparisonFramingTest, RejectsOversizedHeaderOrPayload) {
  for (const FramePrefix& prefix :
       {FramePrefix{.header_bytes = 65}, FramePrefix{.payload_bytes = 1U << 30}}) {
    EXPECT_FALSE(
        FrameDecoder().consume_bytes(std::as_bytes(std::span(&prefix, 1)), [](const Message&) { FAIL(); }));
  }
}

}  // namespace
}  // namespace seqlink::bench
