#include "transport/record_codec.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "transport/openssl.h"

namespace seqlink::transport {
namespace {

std::vector<std::byte> seal_frames(RecordCodec& codec, std::size_t frame_size) {
  std::vector<std::byte> buffer(frame_size + 32, std::byte{0x5a});
  buffer.resize(codec.seal_record(buffer, frame_size).size());
  return buffer;
}

class RecordCodecTest : public testing::TestWithParam<Security> {
 protected:
  static RecordCodec make_codec() { return {GetParam(), TrafficSecret{1, 2, 3}}; }
};

TEST_P(RecordCodecTest, RejectsEveryFlippedBit) {
  RecordCodec sender = make_codec();
  const std::vector<std::byte> record = seal_frames(sender, 40);
  for (std::size_t bit = 0; bit < record.size() * 8; ++bit) {
    std::vector<std::byte> damaged = record;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(make_codec().open_record(damaged)) << "bit " << bit;
  }
}

TEST_P(RecordCodecTest, RejectsRepeatedRecord) {
  RecordCodec sender = make_codec();
  RecordCodec receiver = make_codec();
  std::vector<std::byte> record = seal_frames(sender, 40);
  std::vector<std::byte> copy = record;
  EXPECT_TRUE(receiver.open_record(record));
  EXPECT_FALSE(receiver.open_record(copy));
}

TEST_P(RecordCodecTest, RejectsOversizedRecordFromItsHeader) {
  RecordCodec sender = make_codec();
  const std::vector<std::byte> record = seal_frames(sender, 513);
  EXPECT_FALSE(make_codec().get_record_size(std::span(record).first(kRecordHeaderBytes), 512));
  EXPECT_EQ(make_codec().get_record_size(record, 513).value_or(0), record.size());
}

INSTANTIATE_TEST_SUITE_P(Modes, RecordCodecTest, testing::Values(Security::encrypted, Security::crc));

TEST(RecordKeyTest, BothDirectionsAgreeAcrossAKeyChange) {
  RecordCodec sender(Security::encrypted, {7});
  RecordCodec receiver(Security::encrypted, {7});
  std::array<std::byte, 32> buffer{};
  for (std::uint64_t number = 0; number < RecordCodec::kRecordsPerKey + 2; ++number) {
    const std::size_t size = sender.seal_record(buffer, 1).size();
    ASSERT_TRUE(receiver.open_record(std::span(buffer).first(size))) << "record " << number;
  }
}

// Peers may be built on different AES-GCM libraries.
TEST(AesGcmTest, MatchesOpenSslAtEveryBlockBoundary) {
  const AesGcm::Key key{9, 8, 7};
  const AesGcm::Nonce nonce{1, 2, 3};
  const std::array<unsigned char, 4> associated_data{4, 5, 6, 7};
  AesGcm cipher(key);
  for (int size = 1; size < 70000; size += size < 1600 ? 1 : 4099) {
    std::vector<unsigned char> plaintext(size);
    std::iota(plaintext.begin(), plaintext.end(), 0);
    std::vector<unsigned char> expected(size);
    AesGcm::Tag expected_tag;
    int output_size = 0;
    const OpenSslPointer<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new());
    EVP_EncryptInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, key.data(), nonce.data());
    EVP_EncryptUpdate(context.get(), nullptr, &output_size, associated_data.data(), sizeof(associated_data));
    EVP_EncryptUpdate(context.get(), expected.data(), &output_size, plaintext.data(), size);
    EVP_EncryptFinal_ex(context.get(), expected_tag.data(), &output_size);
    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, sizeof(expected_tag), expected_tag.data());

    std::vector<unsigned char> actual = plaintext;
    const auto bytes = std::as_writable_bytes(std::span(actual));
    ASSERT_EQ(cipher.encrypt_bytes(nonce, std::as_bytes(std::span(associated_data)), bytes), expected_tag)
        << size;
    ASSERT_EQ(actual, expected) << size;
    ASSERT_TRUE(cipher.decrypt_bytes(nonce, std::as_bytes(std::span(associated_data)), bytes, expected_tag));
    ASSERT_EQ(actual, plaintext) << size;
  }
}

}  // namespace
}  // namespace seqlink::transport
