#include "payloads.h"

#include <random>

#include "common/assert.h"
#include "common/crc32c.h"

namespace seqlink::datapath {
namespace {

constexpr std::size_t kReplyBytes = 128;
constexpr std::size_t kMinWritePayloadCount = 3;  // So that consecutive writes differ.
constexpr std::uint32_t kLatencySampleInterval = 16;

std::mt19937_64& get_random_engine() {
  thread_local std::mt19937_64 engine(std::random_device{}());
  return engine;
}

std::uint32_t compute_checksum(Bytes bytes) { return extend_crc32c(~0U, bytes); }

SourcePayload make_random_payload(std::size_t size) {
  PayloadBuffer buffer(size);
  const std::span<std::byte> bytes = buffer.get_bytes();
  const std::uint64_t step = get_random_engine()() | 1;
  std::uint64_t word = step;
  for (std::size_t offset = 0; offset < size; offset += sizeof(word), word += step)
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), size - offset));
  return {std::move(buffer).to_payload(), compute_checksum(bytes)};
}

std::vector<SourcePayload> make_write_payloads(const Options& options) {
  std::vector<SourcePayload> payloads(
      std::max(kMinWritePayloadCount, (std::size_t{options.source_mib} << 20) / options.write_bytes));
  for (SourcePayload& payload : payloads) payload = make_random_payload(options.write_bytes);
  return payloads;
}

}  // namespace

const SourcePayload& get_next_write_payload(const Options& options) {
  thread_local const std::vector<SourcePayload> payloads = make_write_payloads(options);
  thread_local std::size_t write_count = 0;
  return payloads[write_count++ % payloads.size()];
}

const SourcePayload& get_reply_payload() {
  thread_local const SourcePayload payload = make_random_payload(kReplyBytes);
  return payload;
}

void check_payload(const Options& options, const Header& header, Bytes payload) {
  const bool is_write = header.kind == MessageKind::client_write || header.kind == MessageKind::replica_write;
  const std::size_t expected_size = is_write ? options.write_bytes : kReplyBytes;
  SEQLINK_ASSERT(payload.size() == expected_size, "size {} expected {}", payload.size(), expected_size);
  if (!options.checks_payloads) return;
  const std::uint32_t checksum = compute_checksum(payload);
  SEQLINK_ASSERT(checksum == header.checksum, "checksum {:x} expected {:x}", checksum, header.checksum);
}

std::uint64_t make_write_tag(const Options& options) {
  thread_local std::uint32_t write_count = 0;
  const bool is_sampled =
      options.window < kLatencySampleInterval || ++write_count % kLatencySampleInterval == 0;
  return is_sampled && options.echo_interval_us == 0 ? Clock::now().time_since_epoch().count() : 0;
}

void record_completed_write(SharedState& shared, std::uint64_t tag) {
  if (tag != 0) shared.record_latency(Clock::now() - TimePoint(Duration(tag)));
  shared.record_write();
}

std::size_t draw_peer_index(std::size_t peer_count) {
  return std::uniform_int_distribution<std::size_t>(0, peer_count - 1)(get_random_engine());
}

std::array<std::size_t, 2> draw_replica_indexes(std::size_t peer_count) {
  if (peer_count == 3) return {1, 2};
  if (peer_count == 1) return {0, 0};
  const std::size_t first_index = draw_peer_index(peer_count);
  return {first_index, (first_index + 1 + draw_peer_index(peer_count - 1)) % peer_count};
}

}  // namespace seqlink::datapath
