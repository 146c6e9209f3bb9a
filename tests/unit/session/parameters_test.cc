#include "wire/parameters.h"

#include <gmock/gmock.h>

namespace seqlink::wire {
namespace {

using testing::HasSubstr;

Parameters make_parameters() { return {"0.5.1", std::chrono::seconds(6), {{1, 2, 3, 4, 5, 6, 7, 8}, 9}}; }

TEST(ParametersTest, UnknownParametersAndFrameTypesAreAccepted) {
  Parameters parameters = make_parameters();
  parameters.frame_types |= std::uint64_t{1} << 40;
  std::vector<std::byte> bytes = encode_parameters(parameters);
  const std::array<std::uint16_t, 3> unknown_parameter{999, 2, 0xabcd};
  const Bytes unknown_bytes = std::as_bytes(std::span(unknown_parameter));
  bytes.insert(bytes.begin(), unknown_bytes.begin(), unknown_bytes.end());
  EXPECT_EQ(decode_parameters(bytes).value(), parameters);
}

TEST(ParametersTest, MaxAckDelayIsTheKernelsDefaultUnlessThePeerStatesOneInRange) {
  const auto transmit_delay = [](Duration delay) {
    Parameters parameters = make_parameters();
    parameters.max_ack_delay = delay;
    return decode_parameters(encode_parameters(parameters)).value().max_ack_delay;
  };
  EXPECT_EQ(decode_parameters(encode_parameters(make_parameters())).value().max_ack_delay,
            kDefaultMaxAckDelay);
  EXPECT_EQ(transmit_delay(std::chrono::milliseconds(12)), std::chrono::milliseconds(12));
  EXPECT_EQ(transmit_delay(Duration::min()), kMinRetransmissionTimeout);
  EXPECT_EQ(transmit_delay(Duration::max()), kDefaultMaxAckDelay);
}

TEST(ParametersTest, EveryTruncationIsRefused) {
  const std::vector<std::byte> bytes = encode_parameters(make_parameters());
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_parameters(Bytes(bytes).first(size))) << size;
}

TEST(ParametersTest, UnsupportedReleaseIsRefusedWithTheUpgradeStep) {
  Parameters parameters = make_parameters();
  for (const std::string version : {"0.2.0", "0.3.0", "0.4.0", "0.5.0"}) {
    parameters.software_version = version;
    const auto result = decode_parameters(encode_parameters(parameters));
    ASSERT_FALSE(result) << version;
    EXPECT_THAT(result.error().message,
                testing::AllOf(HasSubstr(version), HasSubstr("to release 0.5.1 first")));
  }
  parameters.software_version = "0.30.0";
  EXPECT_TRUE(decode_parameters(encode_parameters(parameters)));
}

TEST(ParametersTest, ErrorNamesTheInvalidParameter) {
  std::array invalid{make_parameters(), make_parameters(), make_parameters()};
  invalid[0].software_version = "0.2\n";
  invalid[1].connection_timeout = {};
  invalid[2].frame_types &= ~(std::uint64_t{1} << kFrameType<Ping>);
  const std::array names{"software_version", "connection_timeout", "frame_types"};
  for (std::size_t index = 0; index < invalid.size(); ++index) {
    const auto result = decode_parameters(encode_parameters(invalid[index]));
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr(names[index]));
  }
}

}  // namespace
}  // namespace seqlink::wire
