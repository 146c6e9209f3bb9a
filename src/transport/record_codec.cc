#include "transport/record_codec.h"

#include <cstring>

#include "common/crc32c.h"

namespace seqlink::transport {
namespace {

// Three parts that are transformed in place. The second has `size` bytes from `offset`.
std::array<AesGcm::Part, 3> split_into_parts(wire::MutableBytes frames, std::size_t offset,
                                             std::size_t size) {
  const auto make_part = [](wire::MutableBytes bytes) { return AesGcm::Part{bytes, bytes.data()}; };
  return {make_part(frames.first(offset)), make_part(frames.subspan(offset, size)),
          make_part(frames.subspan(offset + size))};
}

}  // namespace

RecordCodec::RecordCodec(Security security, const Secret& secret) : security_(security), secret_(secret) {
  derive_next_key();
}

void RecordCodec::derive_next_key() {
  const SecretScope secret_scope;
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
  return ~extend_crc32c(~0U, bytes) ^ static_cast<std::uint32_t>(record_number_++);
}

wire::Bytes RecordCodec::seal_record(wire::MutableBytes buffer, std::size_t frame_size,
                                     const wire::OmittedFragment& omitted) {
  const auto header = static_cast<std::uint32_t>(frame_size);
  std::memcpy(buffer.data(), &header, sizeof(header));
  const std::size_t trailer_offset = kRecordHeaderBytes + frame_size;
  const std::size_t record_size = frame_size + get_overhead_bytes();
  const wire::MutableBytes frames = buffer.subspan(kRecordHeaderBytes, frame_size);
  if (is_encrypted()) {
    const AesGcm::Nonce nonce = take_nonce();
    AesGcm::Tag tag;
    if (omitted.bytes.empty()) {
      tag = cipher_->encrypt_bytes(nonce, buffer.first(kRecordHeaderBytes), frames);
    } else {
      auto parts = split_into_parts(frames, omitted.offset, omitted.bytes.size());
      parts[1].input = omitted.bytes.get_bytes();
      tag = cipher_->encrypt_parts(nonce, buffer.first(kRecordHeaderBytes), parts);
    }
    std::memcpy(&buffer[trailer_offset], &tag, sizeof(tag));
  } else {
    omitted.bytes.copy_to(0, frames.subspan(omitted.offset, omitted.bytes.size()));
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

Result<OpenedRecord> RecordCodec::open_record(wire::MutableBytes record,
                                              const wire::FragmentPlacement& placement) {
  const std::size_t trailer_offset = kRecordHeaderBytes + record.size() - get_overhead_bytes();
  const wire::MutableBytes frames = record.subspan(kRecordHeaderBytes, trailer_offset - kRecordHeaderBytes);
  if (is_encrypted()) {
    AesGcm::Tag tag;
    std::memcpy(&tag, &record[trailer_offset], sizeof(tag));
    const AesGcm::Nonce nonce = take_nonce();
    const wire::Bytes header = record.first(kRecordHeaderBytes);
    if (const wire::MutableBytes destination = placement.get_destination(frames.size());
        !destination.empty()) {
      auto parts = split_into_parts(frames, wire::FragmentPlacement::kOffset, destination.size());
      parts[1].output = destination.data();
      if (cipher_->decrypt_parts(nonce, header, parts, tag))
        return OpenedRecord{frames, placement.confirm_or_undo(frames)};
    } else if (cipher_->decrypt_bytes(nonce, header, frames, tag)) {
      return OpenedRecord{frames};
    }
  } else {
    std::uint32_t checksum = 0;
    std::memcpy(&checksum, &record[trailer_offset], sizeof(checksum));
    if (checksum == take_checksum(record.first(trailer_offset))) return OpenedRecord{frames};
  }
  return make_error(ErrorCode::protocol_error,
                    fmt::format("record {} failed its integrity check", record_number_ - 1));
}

}  // namespace seqlink::transport
