#include "transport/tls_records.h"

#include "common/result.h"
#include "transport/tls_key_schedule.h"

namespace seqlink::transport {
namespace {

constexpr std::size_t kRecordVersion = 0x0303;
constexpr std::size_t kMaxEncryptedBytes = kMaxTlsContentBytes + 1 + sizeof(AesGcm::Tag);

}  // namespace

AesGcm::Nonce TlsRecordCodec::TrafficKeys::take_nonce() {
  AesGcm::Nonce nonce = nonce_base;
  for (std::size_t index = 0; index < sizeof(record_count); ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(record_count >> (8 * index));
  ++record_count;
  return nonce;
}

void TlsRecordCodec::set_traffic_secret(const Secret& secret) {
  keys_ = TrafficKeys{};
  expand_tls_label(secret, "key", {}, get_writable_object_bytes(keys_->key));
  expand_tls_label(secret, "iv", {}, get_writable_object_bytes(keys_->nonce_base));
}

void TlsRecordCodec::write_records(TlsContentType type, wire::Bytes content, std::vector<std::byte>& output) {
  TlsWriter writer(output);
  while (!content.empty()) {
    const wire::Bytes fragment = content.first(std::min(content.size(), kMaxTlsContentBytes));
    content = content.subspan(fragment.size());
    const std::size_t offset = output.size();
    writer.write_integer(1, static_cast<std::size_t>(keys_ ? TlsContentType::application_data : type));
    writer.write_integer(2, kRecordVersion);
    writer.write_integer(2, fragment.size() + (keys_ ? 1 + sizeof(AesGcm::Tag) : 0));
    writer.write_bytes(fragment);
    if (!keys_) continue;
    writer.write_integer(1, static_cast<std::size_t>(type));
    const wire::MutableBytes record = std::span(output).subspan(offset);
    const AesGcm::Tag tag = AesGcm(keys_->key)
                                .encrypt_bytes(keys_->take_nonce(), record.first(kTlsRecordHeaderBytes),
                                               record.subspan(kTlsRecordHeaderBytes));
    writer.write_bytes(get_object_bytes(tag));
  }
}

TlsExpected<std::optional<TlsRecord>> TlsRecordCodec::read_record(wire::MutableBytes input) {
  TlsReader reader(input);
  const auto type = static_cast<TlsContentType>(reader.read_integer(1));
  const std::size_t version = reader.read_integer(2);
  const std::size_t size = reader.read_integer(2);
  if (reader.has_failed()) return std::nullopt;
  if (version >> 8U != kRecordVersion >> 8U)
    return make_tls_failure(TlsAlert::none, fmt::format("wrong version number {:#06x} in a record", version));
  if (type != (keys_ ? TlsContentType::application_data : TlsContentType::handshake) &&
      type != TlsContentType::alert && type != TlsContentType::change_cipher_spec) {
    return make_tls_failure(TlsAlert::unexpected_message,
                            fmt::format("unexpected record of type {}", static_cast<int>(type)));
  }
  const bool is_encrypted = type == TlsContentType::application_data;
  if (const std::size_t limit = is_encrypted ? kMaxEncryptedBytes : kMaxTlsContentBytes; size > limit) {
    return make_tls_failure(TlsAlert::record_overflow,
                            fmt::format("a record has {} bytes, expected at most {}", size, limit));
  }
  TlsExpected<TlsRecord> record = TlsRecord{type, reader.read_bytes(size), kTlsRecordHeaderBytes + size};
  if (reader.has_failed()) return std::nullopt;
  if (is_encrypted) record = decrypt_record(input.first(record->size));
  SEQLINK_RETURN_IF_ERROR(record);
  if (record->content.empty()) return make_tls_failure(TlsAlert::unexpected_message, "a record is empty");
  return *record;
}

TlsExpected<TlsRecord> TlsRecordCodec::decrypt_record(wire::MutableBytes record) {
  AesGcm::Tag tag{};
  if (record.size() < kTlsRecordHeaderBytes + sizeof(tag))
    return make_tls_failure(TlsAlert::bad_record_mac, "a record is shorter than its tag");
  std::memcpy(tag.data(), record.last(sizeof(tag)).data(), sizeof(tag));
  wire::MutableBytes text = record.first(record.size() - sizeof(tag)).subspan(kTlsRecordHeaderBytes);
  if (!AesGcm(keys_->key).decrypt_bytes(keys_->take_nonce(), record.first(kTlsRecordHeaderBytes), text, tag))
    return make_tls_failure(TlsAlert::bad_record_mac, "a record failed its integrity check");
  while (!text.empty() && text.back() == std::byte{0}) text = text.first(text.size() - 1);  // Padding.
  const auto type = static_cast<TlsContentType>(text.empty() ? std::byte{0} : text.back());
  if (type != TlsContentType::handshake && type != TlsContentType::alert) {
    return make_tls_failure(TlsAlert::unexpected_message,
                            fmt::format("unexpected encrypted record of type {}", static_cast<int>(type)));
  }
  return TlsRecord{type, text.first(text.size() - 1), record.size()};
}

}  // namespace seqlink::transport
