#include "traffic.h"

#include <algorithm>
#include <cstring>
#include <random>

namespace audit {
namespace {

// A prime, so that no fragment size divides it.
constexpr std::size_t kPatternBytes = 1'000'003;

// Calls visit(payload offset, pattern offset, size) for each contiguous part of a payload.
template <typename Visitor>
void visit_pattern_parts(const MessageSpec& spec, Visitor visit) {
  for (std::size_t offset = 0; offset < spec.payload_bytes;) {
    const std::size_t pattern_offset = (spec.pattern_offset + offset) % kPatternBytes;
    const std::size_t size = std::min(spec.payload_bytes - offset, kPatternBytes - pattern_offset);
    visit(offset, pattern_offset, size);
    offset += size;
  }
}

// Pads the header to a size that varies, up to the maximum.
seqlink::MessageHeader encode_header(const TrafficHeader& header) {
  std::array<std::byte, seqlink::MessageHeader::kMaxBytes> bytes{};
  bytes.fill(static_cast<std::byte>(header.slot));
  std::memcpy(bytes.data(), &header, sizeof header);
  return seqlink::MessageHeader(
      std::span(bytes).first(sizeof header + header.slot % (bytes.size() - sizeof header + 1)));
}

std::uint32_t hash_instance(const std::string& peer_name) {
  return peer_name.find('#') == std::string::npos ? 0 : std::hash<std::string>{}(peer_name) | 1U;
}

template <typename Result>
void finish_record(TrafficRecord& record, const Result& result) {
  record.end_ns = get_time_ns();
  publish_field(record.result, result ? kOkResult : encode_error(result.error()));
}

}  // namespace

Traffic::Traffic(const Json& options)
    : recorder_(options.at("record_descriptor").get<int>()),
      process_id_(options.at("process_id")),
      node_names_(options.at("node_names")),
      pattern_(kPatternBytes, '\0') {
  std::mt19937 random(kPatternBytes);
  std::ranges::generate(pattern_, [&] { return static_cast<char>(random()); });
}

seqlink::Payload Traffic::make_payload(const MessageSpec& spec) const {
  seqlink::PayloadBuffer buffer(spec.payload_bytes);
  visit_pattern_parts(spec, [&](std::size_t offset, std::size_t pattern_offset, std::size_t size) {
    std::memcpy(buffer.get_bytes().data() + offset, pattern_.data() + pattern_offset, size);
  });
  return std::move(buffer).to_payload();
}

std::optional<TrafficHeader> Traffic::verify_message(const seqlink::Message& message) const {
  TrafficHeader header;
  const auto header_bytes = message.header.get_bytes();
  if (header_bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, header_bytes.data(), sizeof header);
  if (!std::ranges::equal(header_bytes, encode_header(header).get_bytes()) ||
      header.spec.payload_bytes != message.payload.size() || header.spec.channel != message.channel) {
    return std::nullopt;
  }
  bool is_equal = true;
  visit_pattern_parts(header.spec, [&](std::size_t offset, std::size_t pattern_offset, std::size_t size) {
    is_equal &= std::memcmp(message.payload.data() + offset, pattern_.data() + pattern_offset, size) == 0;
  });
  return is_equal ? std::optional(header) : std::nullopt;
}

seqlink::SendResult Traffic::send_message(const seqlink::Session& session, const MessageSpec& spec,
                                          const seqlink::Payload& payload,
                                          std::optional<seqlink::Duration> timeout) {
  TrafficRecord& record = start_send(session, spec, 0);
  record.release_ns = timeout ? record.start_ns + std::chrono::nanoseconds(*timeout).count() : 0;
  const seqlink::Message message = make_message(record, spec, payload);
  const auto result = timeout ? session.send_wait(message, *timeout) : session.send(message);
  record.sequence = result ? result->value : 0;
  finish_record(record, result);
  return result;
}

void Traffic::forward_message(const seqlink::Delivery& delivery, const TrafficHeader& origin,
                              const seqlink::Session& target, const MessageSpec& spec) {
  TrafficRecord& record = start_send(target, spec, kDeferrableFlag);
  record.origin_process_id = origin.process_id;
  record.origin_slot = origin.slot;
  finish_record(record, delivery.send_or_defer(target, make_message(record, spec, delivery.message.payload)));
}

void Traffic::start_call(const seqlink::Session& session, const MessageSpec& spec,
                         seqlink::Duration timeout) {
  TrafficRecord& send = start_send(session, spec, kCallFlag);
  const auto record_result = [this, session, timeout, &send](const seqlink::CallResult& result) {
    TrafficRecord& record = start_record(session);
    record.release_ns = send.start_ns + std::chrono::nanoseconds(timeout).count();
    record.origin_process_id = process_id_;
    record.origin_slot = recorder_.get_slot_index(&send);
    if (result) {
      const auto header = verify_message(result->message);
      const bool is_expected = header && header->process_id == process_id_ &&
                               header->slot == record.origin_slot && result->session == session;
      record.flags = is_expected ? 0 : kCorruptFlag;
    }
    finish_record(record, result);
    publish_record(record, TrafficKind::call_result);
  };
  finish_record(send, session.call(make_message(send, spec, make_payload(spec)), timeout, record_result));
}

seqlink::Message Traffic::make_call_reply(TrafficHeader request) const {
  request.spec.channel = kCallReplyChannel;
  return {make_payload(request.spec), encode_header(request), kCallReplyChannel};
}

TrafficRecord& Traffic::start_send(const seqlink::Session& session, const MessageSpec& spec,
                                   std::uint8_t flags) {
  TrafficRecord& record = start_record(session);
  record.channel = spec.channel;
  record.flags = flags;
  record.payload_bytes = spec.payload_bytes;
  publish_record(record, TrafficKind::send);
  return record;
}

seqlink::Message Traffic::make_message(const TrafficRecord& send, const MessageSpec& spec,
                                       const seqlink::Payload& payload) const {
  return {payload, encode_header({process_id_, recorder_.get_slot_index(&send), spec}), spec.channel};
}

TrafficRecord& Traffic::start_record(const seqlink::Session& session) {
  auto& record = recorder_.allocate_record<TrafficRecord>();
  record.start_ns = get_time_ns();
  record.peer_index = find_peer_index(session);
  record.peer_instance = hash_instance(session.get_peer_name());
  record.session_id = session.get_id();
  return record;
}

void Traffic::publish_record(TrafficRecord& record, TrafficKind kind) {
  publish_field(record.kind, static_cast<std::uint8_t>(kind));
}

Json Traffic::describe_session(const seqlink::Session& session) const {
  return {{"session_id", session.get_id()},
          {"peer_index", find_peer_index(session)},
          {"peer_instance", hash_instance(session.get_peer_name())}};
}

std::uint32_t Traffic::find_peer_index(const seqlink::Session& session) const {
  const auto name = std::ranges::find(node_names_, seqlink::get_certificate_name(session.get_peer_name()));
  if (name == node_names_.end()) exit_with_error("session with unknown peer " + session.get_peer_name());
  return name - node_names_.begin();
}

}  // namespace audit
