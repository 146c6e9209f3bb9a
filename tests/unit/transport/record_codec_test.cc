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

TEST_P(RecordCodecTest, LargeFragmentArrivesWhetherOrNotItsPlacementIsPredicted) {
  constexpr std::size_t kFragmentBytes = wire::kMinUncopiedFragmentBytes + 77;
  std::string text(kFragmentBytes + 3, '\0');
  std::iota(text.begin(), text.end(), 0);
  const Payload source = Payload::copy_from(text);
  struct Case {
    bool starts_with_ack;
    Channel predicted_channel;
    std::size_t unfilled_size;
    bool is_predicted;
  };
  for (const Case& test_case :
       {Case{false, 2, kFragmentBytes, true}, Case{true, 2, kFragmentBytes, false},
        Case{false, 1, kFragmentBytes, false}, Case{false, 2, kFragmentBytes - 1, false},
        Case{false, 2, 2 * kFragmentBytes, false}}) {
    std::vector<std::byte> record(kMaxRecordBytes);
    wire::OmittedFragment omitted;
    wire::FrameWriter writer(wire::MutableBytes(record).subspan(kRecordHeaderBytes), &omitted);
    if (test_case.starts_with_ack) writer.write_frame(wire::Ack{2});
    writer.write_frame(wire::Continuation{2}, source, 3, kFragmentBytes);
    writer.write_frame(wire::Ping{42});
    EXPECT_EQ(omitted.bytes.data(), source.data() + 3);
    record.resize(make_codec().seal_record(record, writer.get_written_bytes().size(), omitted).size());

    std::vector<std::byte> unfilled(test_case.unfilled_size);
    const wire::FragmentPlacement placement{test_case.predicted_channel, unfilled};
    std::vector<std::byte> damaged = record;
    damaged[1000] ^= std::byte{1};
    EXPECT_FALSE(make_codec().open_record(damaged, placement));

    auto [frames, placed] = make_codec().open_record(record, placement).value();
    EXPECT_EQ(placed.data() == unfilled.data(), test_case.is_predicted && GetParam() == Security::encrypted);
    if (test_case.starts_with_ack) std::ignore = std::get<wire::Ack>(wire::decode_frame(frames).value());
    const wire::Bytes fragment = std::get<wire::Continuation>(wire::decode_frame(frames).value()).fragment;
    EXPECT_TRUE(std::ranges::equal(placed.empty() ? fragment : placed, source.get_bytes().subspan(3)));
    EXPECT_EQ(std::get<wire::Ping>(wire::decode_frame(frames).value()).identifier, 42U);
  }
}

TEST(AesGcmTest, PartsGiveTheSameBytesAsAWholeMessage) {
  for (const AesGcm::Library library : {AesGcm::Library::openssl, AesGcm::get_fastest_library()}) {
    AesGcm cipher({9, 8, 7}, library);
    for (std::size_t offset = 0; offset < 1100; ++offset) {
      const std::vector<std::byte> plaintext(offset + offset * 37 % 2000, std::byte{0x5a});
      std::vector<std::byte> expected = plaintext;
      const AesGcm::Tag tag = cipher.encrypt_bytes({1}, {}, expected);
      std::vector<std::byte> output(plaintext.size());
      const auto split_input = [&](wire::Bytes input) {
        const std::size_t end_offset = offset + (input.size() - offset) * 7 / 8;
        return std::array<AesGcm::Part, 3>{{{input.first(offset), output.data()},
                                            {input.first(end_offset).subspan(offset), output.data() + offset},
                                            {input.subspan(end_offset), output.data() + end_offset}}};
      };
      ASSERT_EQ(cipher.encrypt_parts({1}, {}, split_input(plaintext)), tag) << offset;
      ASSERT_TRUE(output == expected) << offset;
      ASSERT_TRUE(cipher.decrypt_parts({1}, {}, split_input(expected), tag)) << offset;
      ASSERT_TRUE(output == plaintext) << offset;
    }
  }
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
