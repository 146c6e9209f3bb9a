#include "transport/record_codec.h"

#include <isa-l/crc.h>

#include <cstring>

namespace seqlink::transport {

RecordCodec::RecordCodec(Security security, const Secret& secret) : security_(security), secret_(secret) {
  derive_next_key();
}

void RecordCodec::derive_next_key() {
  struct KeyMaterial {
    Secret next_secret;
    AesGcm::Key key;
    AesGcm::Nonce nonce_base;
  };
  auto material = derive_keys<KeyMaterial>(secret_, "seqlink2 record");
  secret_ = material.next_secret;
  nonce_base_ = material.nonce_base;
  cipher_.emplace(material.key);
  ::explicit_bzero(material.key.data(), material.key.size());
}

AesGcm::Nonce RecordCodec::take_nonce() {
  if (record_number_ != 0 && record_number_ % kRecordsPerKey == 0) derive_next_key();
  AesGcm::Nonce nonce = nonce_base_;
  std::uint64_t prefix = 0;
  std::memcpy(&prefix, nonce.data(), sizeof(prefix));
  prefix ^= record_number_++;
  std::memcpy(nonce.data(), &prefix, sizeof(prefix));
  return nonce;
}

std::uint32_t RecordCodec::take_checksum(wire::MutableBytes bytes) {
  const std::uint32_t crc =
      ~crc32_iscsi(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(bytes.size()), ~0U);
  return crc ^ static_cast<std::uint32_t>(record_number_++);
}

wire::Bytes RecordCodec::seal_record(wire::MutableBytes buffer, std::size_t frame_size) {
  const auto header = static_cast<std::uint32_t>(frame_size);
  std::memcpy(buffer.data(), &header, sizeof(header));
  const std::size_t trailer_offset = kRecordHeaderBytes + frame_size;
  const std::size_t record_size = frame_size + get_overhead_bytes();
  if (is_encrypted()) {
    const AesGcm::Nonce nonce = take_nonce();
    const AesGcm::Tag tag = cipher_->encrypt_bytes(nonce, buffer.first(kRecordHeaderBytes),
                                                   buffer.subspan(kRecordHeaderBytes, frame_size));
    std::memcpy(&buffer[trailer_offset], &tag, sizeof(tag));
  } else {
    const std::uint32_t checksum = take_checksum(buffer.first(trailer_offset));
    std::memcpy(&buffer[trailer_offset], &checksum, sizeof(checksum));
  }
  return buffer.first(record_size);
}

Result<std::size_t> RecordCodec::get_record_size(wire::Bytes input, std::size_t max_frame_size) const {
  std::uint32_t frame_size = 0;
  if (input.size() < sizeof(frame_size)) return 0;
  std::memcpy(&frame_size, input.data(), sizeof(frame_size));
  if (frame_size != 0 && frame_size <= max_frame_size) return frame_size + get_overhead_bytes();
  return make_error(ErrorCode::protocol_error,
                    fmt::format("record size {} is outside 1 to {}", frame_size, max_frame_size));
}

Result<wire::Bytes> RecordCodec::open_record(wire::MutableBytes record) {
  const std::size_t trailer_offset = kRecordHeaderBytes + record.size() - get_overhead_bytes();
  const wire::MutableBytes frames = record.subspan(kRecordHeaderBytes, trailer_offset - kRecordHeaderBytes);
  if (is_encrypted()) {
    AesGcm::Tag tag;
    std::memcpy(&tag, &record[trailer_offset], sizeof(tag));
    const AesGcm::Nonce nonce = take_nonce();
    if (cipher_->decrypt_bytes(nonce, record.first(kRecordHeaderBytes), frames, tag)) return frames;
  } else {
    std::uint32_t checksum = 0;
    std::memcpy(&checksum, &record[trailer_offset], sizeof(checksum));
    if (checksum == take_checksum(record.first(trailer_offset))) return frames;
  }
  return make_error(ErrorCode::protocol_error,
                    fmt::format("record {} failed its integrity check", record_number_ - 1));
}

}  // namespace seqlink::transport
