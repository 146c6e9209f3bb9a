#include "transport/record_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <numeric>
#include <span>
#include <vector>

namespace seqlink::transport {
namespace {

std::vector<std::byte> seal_frames(RecordCodec& codec, std::size_t frame_size) {
  std::vector<std::byte> buffer(frame_size + 32, std::byte{0x5a});
  buffer.resize(codec.seal_record(buffer, frame_size).size());
  return buffer;
}

class RecordCodecTest : public testing::TestWithParam<Security> {
 protected:
  // Record 0 is encrypted in both modes, so the codec starts behind it.
  static RecordCodec make_codec() {
    RecordCodec codec(GetParam(), Secret{{1, 2, 3}});
    seal_frames(codec, 1);
    return codec;
  }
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
  RecordCodec sender(Security::encrypted, Secret{{7}});
  RecordCodec receiver(Security::encrypted, Secret{{7}});
  std::array<std::byte, 32> buffer{};
  for (std::uint64_t number = 0; number < RecordCodec::kRecordsPerKey + 2; ++number) {
    const std::size_t size = sender.seal_record(buffer, 1).size();
    ASSERT_TRUE(receiver.open_record(std::span(buffer).first(size))) << "record " << number;
  }
}

// Peers may be built on different AES-GCM libraries.
TEST(AesGcmTest, DestructorErasesTheKeyAlsoAfterAMove) {
  if (AesGcm::get_fastest_library() != AesGcm::Library::ipsec_mb)
    GTEST_SKIP() << "only IPsec-MB stores the key in the object";
  AesGcm::Key key;
  std::iota(key.begin(), key.end(), 1);
  alignas(AesGcm) std::array<unsigned char, 2 * sizeof(AesGcm)> storage{};
  // The first round key is the key itself. `volatile` keeps the reads of a destroyed object's storage.
  const auto has_key = [&] {
    return !std::ranges::search(std::span<const volatile unsigned char>(storage), key).empty();
  };
  auto* source = new (storage.data()) AesGcm(key);
  auto* target = new (&storage[sizeof(AesGcm)]) AesGcm(std::move(*source));
  std::destroy_at(source);
  ASSERT_TRUE(has_key());
  std::destroy_at(target);
  EXPECT_FALSE(has_key());
}

TEST(AesGcmTest, BothImplementationsAgreeAtEveryBlockBoundary) {
  const AesGcm::Key key{9, 8, 7};
  const AesGcm::Nonce nonce{1, 2, 3};
  const std::array<std::byte, 4> associated_data{std::byte{4}, std::byte{5}};
  if (AesGcm::get_fastest_library() != AesGcm::Library::ipsec_mb)
    GTEST_SKIP() << "this processor cannot run IPsec-MB";
  std::array ciphers{AesGcm(key, AesGcm::Library::openssl), AesGcm(key, AesGcm::Library::ipsec_mb)};
  for (int size = 1; size < 70000; size += size < 1600 ? 1 : 4099) {
    std::vector<unsigned char> plaintext(size);
    std::iota(plaintext.begin(), plaintext.end(), 0);
    std::array texts{plaintext, plaintext};
    const std::array bytes{std::as_writable_bytes(std::span(texts[0])),
                           std::as_writable_bytes(std::span(texts[1]))};
    const AesGcm::Tag tag = ciphers[0].encrypt_bytes(nonce, associated_data, bytes[0]);
    ASSERT_EQ(ciphers[1].encrypt_bytes(nonce, associated_data, bytes[1]), tag) << size;
    ASSERT_EQ(texts[0], texts[1]) << size;
    for (const std::size_t index : {0, 1}) {
      ASSERT_TRUE(ciphers[index].decrypt_bytes(nonce, associated_data, bytes[index], tag)) << size;
      ASSERT_EQ(texts[index], plaintext) << size;
      ASSERT_FALSE(ciphers[index].decrypt_bytes(nonce, associated_data, bytes[index], tag)) << size;
    }
  }
}

}  // namespace
}  // namespace seqlink::transport
