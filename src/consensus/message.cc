#include "consensus/message.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/result.h"
#include "consensus/consensus.pb.h"

namespace seqlink::consensus {
namespace {

static_assert(std::endian::native == std::endian::little, "the wire format is little-endian");

constexpr std::uint8_t kWireVersion = 2;
// A WireHistory and its Forks follow the header.
constexpr std::uint8_t kHistoryWireVersion = 3;
// A fork has an ID. Release 0.4.0 refuses such a message, as it must: it would drop the ID from its lists.
constexpr std::uint8_t kHistoryIdWireVersion = 4;
// The initial list, which is empty in all but probe replies, ends with this byte and the sender's LogState.
constexpr char kLogStateTag = 15 << 3;
// Leaves room for arithmetic on a peer's terms and indexes.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;

struct WireHeader {
  std::uint8_t version;
  std::uint8_t type;
  std::uint16_t flags;
  std::uint32_t entry_count;
  Term term;
  RunId run_id;
  RunId echoed_run_id;
  std::uint64_t round;
  Position position;
  LogIndex index;
  Generation generation;
  std::uint64_t origin;
  std::uint32_t registration_count;
  std::uint16_t initial_list_bytes;
  std::uint16_t latest_list_bytes;
};
static_assert(sizeof(WireHeader) == 104);

struct WireHistory {
  LogId log_id;
  std::uint64_t fork_count;
};

struct WireFork {
  Position parent;
  Term term;
  LogIndex settled_index;
};
static_assert(sizeof(WireFork) == 32);

struct WireRegistration {
  MonitorId id;
  std::uint32_t is_confirmed;
  Generation generation;
};
static_assert(sizeof(WireRegistration) == 16);

struct WireEntryHeader {
  Term term;
  std::uint64_t size;
};
static_assert(sizeof(WireEntryHeader) == 16);

// In the order of their bits.
constexpr std::array kFlags = {&PeerMessage::is_accepted,        &PeerMessage::is_initialized,
                               &PeerMessage::is_recovering,      &PeerMessage::is_disk_current,
                               &PeerMessage::is_reply_requested, &PeerMessage::is_trimmed};

constexpr std::array kTypeNames = {
    "probe",    "probe_reply",    "copy", "copy_reply", "retain_log", "confirm",      "confirm_reply",
    "pre_vote", "pre_vote_reply", "vote", "vote_reply", "append",     "append_reply", "resign"};
static_assert(kTypeNames.size() == static_cast<std::size_t>(MessageType::resign) + 1);

std::uint16_t encode_flags(const PeerMessage& message) {
  std::uint16_t flags = 0;
  for (std::size_t bit = 0; bit < kFlags.size(); ++bit) {
    if (message.*kFlags[bit]) flags |= 1U << bit;
  }
  return flags;
}

tl::unexpected<Error> make_decode_error(const std::string& reason) {
  return make_error(ErrorCode::protocol_error, "consensus message: " + reason);
}

// Returns the offset of the registrations.
Result<std::size_t> decode_history(const Payload& payload, const WireHeader& header, PeerMessage& message) {
  if (header.version == kWireVersion) return sizeof(header);
  WireHistory history{};
  const std::size_t offset = sizeof(header) + sizeof(history);
  if (payload.size() >= offset) std::memcpy(&history, payload.data() + sizeof(header), sizeof(history));
  const std::uint64_t count = history.fork_count;
  if (count > kMaxForkCount || payload.size() < offset + count * sizeof(WireFork))
    return make_decode_error(fmt::format("fork count {} is invalid for size {}", count, payload.size()));
  message.log_identity.id = history.log_id;
  Forks& forks = message.forks;
  for (std::size_t number = 0; number < count; ++number) {
    WireFork fork{};
    std::memcpy(&fork, payload.data() + offset + number * sizeof(fork), sizeof(fork));
    forks.push_back({fork.parent, fork.term, fork.settled_index});
  }
  if (!std::ranges::is_sorted(forks, {}, &Fork::term)) return make_decode_error("the forks are out of order");
  return offset + count * sizeof(WireFork);
}

// `initial_list` includes the extension and the LogState that follow the list.
Result<void> decode_extension(std::string_view initial_list, PeerMessage& message) {
  if (initial_list.starts_with(kMembershipTag)) initial_list.remove_prefix(1);
  proto::MessageExtension extension;
  if (!extension.ParseFromArray(initial_list.data(), static_cast<int>(initial_list.size())))
    return make_decode_error("the initial member list is malformed");
  if (!extension.has_padded_term()) {
    return make_decode_error(
        "the sender runs release 0.3.0 or earlier; upgrade every monitor to 0.4.0 before a later release");
  }
  // Release 0.4.0 has one more state, for a restored log without entries.
  message.log_identity.state = std::min(static_cast<LogState>(initial_list.back()), LogState::committed);
  if (initial_list[initial_list.size() - 2] != kLogStateTag) return make_decode_error("unknown log state");
  message.padded_term = {extension.padded_term()};
  message.is_abstaining = extension.is_abstaining();
  message.recovery_id = {extension.recovery_id()};
  if (extension.has_first_candidate()) message.first_candidate = extension.first_candidate();
  if (extension.has_only_voter_list_index())
    message.only_voter_list_index = LogIndex{extension.only_voter_list_index()};
  for (int number = 0; number < extension.undecided_counts_size(); ++number) {
    if (number >= std::ssize(message.forks) ||
        extension.undecided_counts(number) > message.forks[number].settled_index.value)
      return make_decode_error(fmt::format("undecided count {} fits no fork", number));
    message.forks[number].undecided_count = extension.undecided_counts(number);
    if (number < extension.history_ids_size()) message.forks[number].id = {extension.history_ids(number)};
  }
  return {};
}

std::string encode_extension(const PeerMessage& message) {
  proto::MessageExtension extension;
  extension.set_is_abstaining(message.is_abstaining);
  extension.set_recovery_id(message.recovery_id.value);
  if (message.first_candidate) extension.set_first_candidate(*message.first_candidate);
  if (message.only_voter_list_index)
    extension.set_only_voter_list_index(message.only_voter_list_index->value);
  extension.set_padded_term(message.padded_term.value);
  for (const Fork& fork : message.forks) {
    extension.add_undecided_counts(fork.undecided_count);
    extension.add_history_ids(fork.id.value);
  }
  return extension.SerializeAsString() + kLogStateTag + static_cast<char>(message.log_identity.state);
}

std::uint8_t select_wire_version(const PeerMessage& message) {
  if (std::ranges::any_of(message.forks, [](const Fork& fork) { return fork.id != HistoryId{}; }))
    return kHistoryIdWireVersion;
  return message.log_identity.id != LogId{} || !message.forks.empty() ? kHistoryWireVersion : kWireVersion;
}

// Decodes the registrations and the member lists, and returns the offset of the first entry.
Result<std::size_t> decode_member_state(const Payload& payload, std::size_t start_offset,
                                        const WireHeader& header, PeerMessage& message) {
  const std::size_t lists_offset = start_offset + header.registration_count * sizeof(WireRegistration);
  const std::size_t end_offset = lists_offset + header.initial_list_bytes + header.latest_list_bytes;
  if (payload.size() < end_offset) {
    return make_decode_error(
        fmt::format("size {} is below the {} bytes that precede the entries", payload.size(), end_offset));
  }
  for (std::size_t offset = start_offset; offset < lists_offset; offset += sizeof(WireRegistration)) {
    WireRegistration item{};
    std::memcpy(&item, payload.data() + offset, sizeof(item));
    if (item.generation.value > kMaxCounter) {
      return make_decode_error(fmt::format("generation {} exceeds {}", item.generation.value, kMaxCounter));
    }
    message.registrations[item.id] = {item.generation, item.is_confirmed != 0};
  }
  const std::string_view lists = payload.get_text().substr(lists_offset);
  SEQLINK_RETURN_IF_ERROR(decode_extension(lists.substr(0, header.initial_list_bytes), message));
  if (message.type != MessageType::probe_reply) return end_offset;
  auto initial = decode_membership(lists.substr(0, header.initial_list_bytes));
  auto latest = decode_membership(lists.substr(header.initial_list_bytes, header.latest_list_bytes));
  if (!initial || !latest || initial->count_voters() == 0)
    return make_decode_error("a member list is malformed");
  message.lists = std::make_shared<MemberLists>(MemberLists{std::move(*initial), std::move(*latest)});
  return end_offset;
}

Result<void> decode_entries(const Payload& payload, std::size_t offset, std::uint32_t entry_count,
                            PeerMessage& message) {
  Position previous = message.position;
  for (std::uint32_t number = 0; number < entry_count; ++number) {
    WireEntryHeader header{};
    if (payload.size() - offset < sizeof(header)) {
      return make_decode_error(fmt::format("entry {} of {} is truncated", number, entry_count));
    }
    std::memcpy(&header, payload.data() + offset, sizeof(header));
    offset += sizeof(header);
    if (payload.size() - offset < header.size) {
      return make_decode_error(
          fmt::format("entry size {} exceeds the {} remaining bytes", header.size, payload.size() - offset));
    }
    if (header.term < previous.term || header.term > message.term) {
      return make_decode_error(fmt::format("entry term {} is outside {} to {}", header.term.value,
                                           previous.term.value, message.term.value));
    }
    previous = {header.term, previous.index.get_next()};
    message.entries.push_back({previous.term, previous.index, payload.make_slice(offset, header.size)});
    if (!is_valid_entry(message.entries.back())) {
      return make_decode_error(fmt::format("entry {} holds a malformed member list", previous.index.value));
    }
    offset += header.size;
  }
  if (offset != payload.size()) {
    return make_decode_error(fmt::format("{} bytes follow the last entry", payload.size() - offset));
  }
  return {};
}

}  // namespace

Payload encode_message(const PeerMessage& message) {
  const std::string initial_list =
      (message.lists ? encode_membership(message.lists->initial) : "") + encode_extension(message);
  const std::string latest_list = message.lists ? encode_membership(message.lists->latest) : "";
  std::size_t size = sizeof(WireHeader) + message.registrations.size() * sizeof(WireRegistration) +
                     initial_list.size() + latest_list.size();
  const WireHistory history{message.log_identity.id, message.forks.size()};
  const std::uint8_t version = select_wire_version(message);
  const bool has_history = version != kWireVersion;
  if (has_history) size += sizeof(history) + history.fork_count * sizeof(WireFork);
  for (const Entry& entry : message.entries) size += sizeof(WireEntryHeader) + entry.data.size();
  PayloadBuffer buffer(size);
  std::byte* output = buffer.get_bytes().data();
  const auto append_bytes = [&output](const void* bytes, std::size_t byte_count) {
    std::memcpy(output, bytes, byte_count);
    output += byte_count;
  };
  const WireHeader header{version,
                          static_cast<std::uint8_t>(message.type),
                          encode_flags(message),
                          static_cast<std::uint32_t>(message.entries.size()),
                          message.term,
                          message.run_id,
                          message.echoed_run_id,
                          message.round,
                          message.position,
                          message.index,
                          message.generation,
                          message.origin,
                          static_cast<std::uint32_t>(message.registrations.size()),
                          static_cast<std::uint16_t>(initial_list.size()),
                          static_cast<std::uint16_t>(latest_list.size())};
  append_bytes(&header, sizeof(header));
  if (has_history) append_bytes(&history, sizeof(history));
  for (const Fork& fork : message.forks) {
    const WireFork item{fork.parent, fork.term, fork.settled_index};
    append_bytes(&item, sizeof(item));
  }
  for (const auto& [id, registration] : message.registrations) {
    const WireRegistration item{id, registration.is_confirmed, registration.generation};
    append_bytes(&item, sizeof(item));
  }
  append_bytes(initial_list.data(), initial_list.size());
  append_bytes(latest_list.data(), latest_list.size());
  for (const Entry& entry : message.entries) {
    const WireEntryHeader entry_header{entry.term, entry.data.size()};
    append_bytes(&entry_header, sizeof(entry_header));
    if (!entry.data.empty()) append_bytes(entry.data.data(), entry.data.size());
  }
  return std::move(buffer).to_payload();
}

Result<PeerMessage> decode_message(const Payload& payload) {
  WireHeader header{};
  if (payload.size() < sizeof(header)) {
    return make_decode_error(
        fmt::format("size {} is below the header size {}", payload.size(), sizeof(header)));
  }
  std::memcpy(&header, payload.data(), sizeof(header));
  if (header.version < kWireVersion || header.version > kHistoryIdWireVersion) {
    return make_decode_error(fmt::format("version {} is outside the supported {} to {}", header.version,
                                         kWireVersion, kHistoryIdWireVersion));
  }
  if (header.type >= kTypeNames.size()) return make_decode_error(fmt::format("unknown type {}", header.type));
  if (header.flags >> kFlags.size() != 0) {
    return make_decode_error(fmt::format("unknown flags {:#x}", header.flags));
  }
  if (header.run_id == RunId{}) return make_decode_error("run_id is zero");
  for (const std::uint64_t counter :
       {header.term.value, header.position.term.value, header.position.index.value, header.index.value,
        header.generation.value}) {
    if (counter > kMaxCounter) {
      return make_decode_error(fmt::format("generation, term or index {} exceeds {}", counter, kMaxCounter));
    }
  }
  PeerMessage message{.type = static_cast<MessageType>(header.type),
                      .term = header.term,
                      .run_id = header.run_id,
                      .echoed_run_id = header.echoed_run_id,
                      .round = header.round,
                      .position = header.position,
                      .index = header.index,
                      .generation = header.generation,
                      .origin = header.origin};
  for (std::size_t bit = 0; bit < kFlags.size(); ++bit) message.*kFlags[bit] = (header.flags >> bit & 1) != 0;
  return decode_history(payload, header, message)
      .and_then([&](std::size_t offset) { return decode_member_state(payload, offset, header, message); })
      .and_then(
          [&](std::size_t offset) { return decode_entries(payload, offset, header.entry_count, message); })
      .map([&message] { return std::move(message); });
}

std::string to_string(const PeerMessage& message) {
  return fmt::format(
      "{} term={} run_id={:04x} echoed={:04x} round={} position=({},{}) index={} entries={} "
      "flags={:06b} generation={}",
      kTypeNames[static_cast<std::size_t>(message.type)], message.term.value, message.run_id[0] >> 48,
      message.echoed_run_id[0] >> 48, message.round, message.position.term.value,
      message.position.index.value, message.index.value, message.entries.size(), encode_flags(message),
      message.generation.value >> 32);
}

}  // namespace seqlink::consensus
