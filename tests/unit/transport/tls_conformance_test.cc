// The acceptor's answers to unencrypted first flights, against RFC 8446. Each test names its section.
#include "unit/transport/setup_fixture.h"

namespace seqlink::transport {
namespace {

using namespace std::string_literals;
using testing::MatchesRegex;

const std::string kChangeCipherSpec = "\x14\x03\x03\x00\x01\x01"s;
constexpr std::size_t kX25519Group = 0x1d;

std::string encode_integer(std::size_t width, std::size_t value) {
  std::string bytes;
  while (width-- > 0) bytes += static_cast<char>(value >> (8 * width));
  return bytes;
}

std::string encode_vector(std::size_t width, const std::string& content) {
  return encode_integer(width, content.size()) + content;
}

std::string encode_extension(std::size_t type, const std::string& content) {
  return encode_integer(2, type) + encode_vector(2, content);
}

struct HelloOptions {
  std::size_t legacy_version = 0x0303;
  std::string session_id;
  std::size_t group = kX25519Group;  // Any other one has no key share.
  std::string leading_extensions;
};

std::string encode_hello(const HelloOptions& options = {}) {
  const std::string base_point = "\x09" + std::string(31, '\0');
  const std::string key_shares =
      options.group == kX25519Group ? encode_integer(2, kX25519Group) + encode_vector(2, base_point) : "";
  const std::string extensions =
      options.leading_extensions +
      encode_extension(43, encode_vector(1, "\x03\x04")) +  // supported_versions.
      encode_extension(10, encode_vector(2, encode_integer(2, options.group))) +
      encode_extension(13, encode_vector(2, "\x04\x03")) +  // signature_algorithms.
      encode_extension(16, encode_vector(2, encode_vector(1, "seqlink/2"))) +
      encode_extension(51, encode_vector(2, key_shares));
  const std::string body = encode_integer(2, options.legacy_version) + std::string(32, 'r') +
                           encode_vector(1, options.session_id) + encode_vector(2, "\x13\x01") +
                           encode_vector(1, "\0"s) + encode_vector(2, extensions);
  return "\x16\x03\x03" + encode_vector(2, "\x01" + encode_vector(3, body));
}

class TlsConformanceTest : public SetupTest {
 protected:
  // Returns the unencrypted records of the answer, and then "open" or "closed".
  std::string summarize_answer(const std::vector<std::string>& flights) {
    Dial dial(first, second);
    bool is_open = true;
    for (const std::string& flight : flights) {
      write_socket(dial.dialer.socket, flight);
      is_open = is_open && dial.acceptor.run_step().has_value();
    }
    std::string summary;
    for (std::string answer = read_socket(dial.dialer.socket); !answer.empty();) {
      const auto get_byte = [&](std::size_t index) -> std::size_t {
        return static_cast<unsigned char>(answer.at(index));
      };
      if (get_byte(0) == 20) summary += "change_cipher_spec ";
      if (get_byte(0) == 21) summary += fmt::format("alert_{} ", get_byte(6));
      if (get_byte(0) == 22) summary += "server_hello ";
      answer.erase(0, 5 + (get_byte(3) << 8U | get_byte(4)));
    }
    return summary + (is_open ? "open" : "closed");
  }

  static constexpr const char* kAccepted = "server_hello( change_cipher_spec)? open";
};

TEST_F(TlsConformanceTest, AnswersAValidHello) {
  EXPECT_THAT(summarize_answer({encode_hello()}), MatchesRegex(kAccepted));
}

// D.4
TEST_F(TlsConformanceTest, AnswersASessionIdWithChangeCipherSpec) {
  EXPECT_EQ(summarize_answer({encode_hello({.session_id = std::string(32, 's')})}),
            "server_hello change_cipher_spec open");
}

// 5
TEST_F(TlsConformanceTest, DropsASecondChangeCipherSpec) {
  EXPECT_THAT(summarize_answer({encode_hello(), kChangeCipherSpec + kChangeCipherSpec}),
              MatchesRegex(kAccepted));
}

// 4.2.11
TEST_F(TlsConformanceTest, RefusesAPreSharedKeyThatIsNotLast) {
  const std::string identities = encode_vector(2, encode_vector(2, "identity") + encode_integer(4, 0));
  const std::string binders = encode_vector(2, encode_vector(1, std::string(32, 'b')));
  const std::string extensions =
      encode_extension(45, encode_vector(1, "\x01")) + encode_extension(41, identities + binders);
  EXPECT_EQ(summarize_answer({encode_hello({.leading_extensions = extensions})}),
            "alert_47 closed");  // illegal_parameter.
}

// D.5
TEST_F(TlsConformanceTest, RefusesTheLegacyVersionOfSsl3) {
  EXPECT_THAT(summarize_answer({encode_hello({.legacy_version = 0x0300})}),
              MatchesRegex("alert_[0-9]+ closed"));
}

// 9.1
TEST_F(TlsConformanceTest, SupportsSecp256r1) {
  EXPECT_THAT(summarize_answer({encode_hello({.group = 0x17})}), MatchesRegex(kAccepted));
}

}  // namespace
}  // namespace seqlink::transport
