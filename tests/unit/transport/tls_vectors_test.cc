// The values of RFC 8448, section 3, "Simple 1-RTT Handshake".
#include <gtest/gtest.h>

#include "transport/tls_key_schedule.h"
#include "transport/tls_messages.h"
#include "transport/tls_records.h"

namespace seqlink::transport {
namespace {

std::vector<std::byte> decode_hex(const std::string& text) {
  std::vector<std::byte> bytes;
  for (std::size_t offset = 0; offset < text.size(); offset += 2)
    bytes.push_back(static_cast<std::byte>(std::stoi(text.substr(offset, 2), nullptr, 16)));
  return bytes;
}

Secret decode_secret(const std::string& text) {
  Secret secret{};
  std::ranges::copy(decode_hex(text), get_writable_object_bytes(secret).begin());
  return secret;
}

constexpr const char* kClientHello =
    "010000c00303cb34ecb1e78163ba1c38c6dacb196a6dffa21a8d9912ec18a2ef6283024dece70000061301130313020100009100"
    "00"
    "000b0009000006736572766572ff01000100000a00140012001d0017001800190100010101020103010400230000003300260024"
    "001d002099381de560e4bd43d23d8e435a7dbafeb3c06e51c13cae4d5413691e529aaf2c002b0003020304000d0020001e040305"
    "030603020308040805080604010501060102010402050206020202002d00020101001c00024001";
constexpr const char* kServerHello =
    "020000560303a6af06a4121860dc5e6e60249cd34c95930c8ac5cb1434dac155772ed3e2692800130100002e00330024001d0020"
    "c9828876112095fe66762bdbf7c672e156d6cc253b833df1dd69b1b04e751f0f002b00020304";
constexpr const char* kClientPrivateKey = "49af42ba7f7994852d713ef2784bcbcaa7911de26adc5642cb634540e7ea5005";
constexpr const char* kClientTrafficSecret =
    "b3eddb126e067f35a780b3abf45e2d8f3b1a950738f52e9600746a0e27a55a21";

TEST(TlsVectorsTest, DerivesTheHandshakeSecretsFromTheHellos) {
  const OpenSslScope scope;
  const auto client_hello = decode_hex(kClientHello);
  const auto server_hello = decode_hex(kServerHello);
  const Secret private_key = decode_secret(kClientPrivateKey);
  EXPECT_EQ(parse_client_hello(std::span(client_hello).subspan(4)).value().key_share,
            compute_x25519(private_key, kX25519BasePoint).value());
  const Secret shared_secret =
      compute_x25519(private_key, parse_server_hello(std::span(server_hello).subspan(4)).value()).value();
  EXPECT_EQ(shared_secret, decode_secret("8bd4054fb55b9d63fdfbacf9f04b9f0d35e6d63f537563efd46272900f89492d"));
  const Secret secret = derive_handshake_secret(shared_secret);
  EXPECT_EQ(secret, decode_secret("1dc826e93606aa6fdc0aadc12f741b01046aa6b99f691ed221a9f0ca043fbeac"));

  Sha256 transcript;
  transcript.add_bytes(client_hello);
  transcript.add_bytes(server_hello);
  EXPECT_EQ(derive_tls_secret(secret, "c hs traffic", transcript.compute_digest()),
            decode_secret(kClientTrafficSecret));
  EXPECT_EQ(derive_tls_secret(secret, "s hs traffic", transcript.compute_digest()),
            decode_secret("b67b7d690cc16c4e75e54213cb2d37b4e9c912bcded9105d42befd59d391ad38"));
}

TEST(TlsVectorsTest, EncryptsAndDecryptsTheClientsFinished) {
  const auto finished =
      decode_hex("14000020a8ec436d677634ae525ac1fcebe11a039ec17694fac6e98527b642f2edd5ce61");
  TlsRecordCodec sender;
  sender.set_traffic_secret(decode_secret(kClientTrafficSecret));
  TlsRecordCodec receiver = sender;
  std::vector<std::byte> record;
  sender.write_records(TlsContentType::handshake, finished, record);
  EXPECT_EQ(record,
            decode_hex("170303003575ec4dc238cce60b298044a71e219c56cc77b0517fe9b93c7a4bfc44d87f38f80338ac98"
                       "fc46deb384bd1caeacab6867d726c40546"));
  EXPECT_TRUE(are_bytes_equal(receiver.read_record(record).value().value().content, finished));
}

}  // namespace
}  // namespace seqlink::transport
