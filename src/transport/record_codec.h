// The record layer that follows the handshake, for one direction of one connection. Not thread-safe.
//
// A record is a 32-bit frame size, the frames, and a trailer: an AES-128-GCM tag, or a CRC32C. The record's
// number enters both, so a removed, repeated or reordered record fails its check.
// Record 0 is encrypted in both modes, because a resuming dialer sends it before the acceptor has proved its
// name.
#pragma once

#include <array>
#include <optional>

#include "seqlink/config.h"
#include "transport/aes_gcm.h"
#include "transport/secret.h"
#include "wire/fragment_placement.h"

namespace seqlink::transport {

inline constexpr std::size_t kRecordHeaderBytes = 4;
inline constexpr std::size_t kMaxRecordBytes =
    kRecordHeaderBytes + wire::kMaxRecordFrameBytes + sizeof(AesGcm::Tag);

struct OpenedRecord {
  wire::Bytes frames;
  wire::Bytes placed_fragment;  // The result of FragmentPlacement::confirm_or_undo.
};

class RecordCodec {
 public:
  // At most 258 GiB under one key, which is inside the limit that TLS 1.3 sets for AES-GCM.
  static constexpr std::uint64_t kRecordsPerKey = std::uint64_t{1} << 22;

  RecordCodec(Security security, const Secret& secret);

  // `buffer` holds `frame_size` bytes of frames at offset kRecordHeaderBytes, with room for the trailer.
  // `omitted` has the bytes that the frames lack. Returns the record, made in place.
  [[nodiscard]] wire::Bytes seal_record(wire::MutableBytes buffer, std::size_t frame_size,
                                        const wire::OmittedFragment& omitted = {});

  // Returns the size of the record that `input` starts, or 0 if its header is incomplete.
  [[nodiscard]] Result<std::size_t> get_record_size(wire::Bytes input, std::size_t max_frame_size) const;
  // Of the next record, or of the one that `record_offset` others precede.
  [[nodiscard]] std::size_t get_overhead_bytes(std::size_t record_offset = 0) const {
    return kRecordHeaderBytes + (is_encrypted(record_offset) ? sizeof(AesGcm::Tag) : sizeof(std::uint32_t));
  }
  // Checks one whole record, and returns its frames, decrypted in place.
  [[nodiscard]] Result<wire::Bytes> open_record(wire::MutableBytes record) {
    return open_record(record, {}).map([](const OpenedRecord& opened) { return opened.frames; });
  }
  // The same, except for a fragment that `placement` predicts. That destination can be overwritten in any
  // case.
  [[nodiscard]] Result<OpenedRecord> open_record(wire::MutableBytes record,
                                                 const wire::FragmentPlacement& placement);

 private:
  [[nodiscard]] bool is_encrypted(std::size_t record_offset = 0) const {
    return security_ == Security::encrypted || record_number_ + record_offset == 0;
  }
  [[nodiscard]] AesGcm::Nonce take_nonce();
  [[nodiscard]] std::uint32_t take_checksum(wire::MutableBytes bytes);
  void derive_next_key();

  Security security_;
  std::uint64_t record_number_ = 0;
  AesGcm::Nonce nonce_base_{};
  Secret secret_;
  std::optional<AesGcm> cipher_;  // Set by the constructor.
};

}  // namespace seqlink::transport
