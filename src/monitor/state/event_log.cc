#include "monitor/state/event_log.h"

#include <algorithm>

#include "common/result.h"
#include "map/map_store.h"
#include "monitor/storage/encoding.h"
#include "seqlink/events.h"

namespace seqlink::monitor {
namespace {

using map::proto::Event;

constexpr std::string_view kEventPrefix = "e";  // Then a number. The value is a time and an Event.
constexpr std::string_view kLastNumberKey = "n";
constexpr std::string_view kMemberListKey = "m";  // The index of the last member list that was described.
constexpr std::string_view kQueuePrefix = "q";    // Then a queue ID. The value is a Queue.
constexpr std::string_view kSlotPrefix = "s";     // Then a queue ID and a position. The value is a Slot.

// They bound the work and the size of one page.
constexpr std::size_t kMaxScannedBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxPageBytes = std::size_t{256} << 10;

struct Slot {
  std::uint64_t event_number = 0;
  std::uint64_t time_us = 0;
  std::uint64_t byte_count = 0;
};

// Its slots have consecutive positions, so that discarding one needs no scan.
struct Queue {
  std::uint64_t first_position = 0;
  std::uint64_t end_position = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t last_discarded_number = 0;
  std::uint64_t last_discarded_time_us = 0;
};

std::string encode_integers(std::initializer_list<std::uint64_t> values) {
  std::string encoded;
  for (const std::uint64_t value : values) append_integer(encoded, value);
  return encoded;
}

std::uint64_t consume_number(std::string_view& encoded) {
  return consume_integer<std::uint64_t>(encoded).value_or(0);
}

Slot decode_slot(std::string_view encoded) {
  return {consume_number(encoded), consume_number(encoded), consume_number(encoded)};
}

Queue decode_queue(std::string_view encoded) {
  return {consume_number(encoded), consume_number(encoded), consume_number(encoded), consume_number(encoded),
          consume_number(encoded)};
}

std::string make_event_key(std::uint64_t number) { return concatenate(kEventPrefix, encode_integer(number)); }

std::string make_slot_key(std::uint64_t queue_id, std::uint64_t position) {
  return concatenate(kSlotPrefix, encode_integers({queue_id, position}));
}

// Returns "" for a missing record.
Result<std::string> read_record(StoreTransaction& store, std::string_view key) {
  return store.read_value(Family::event, key).map([](const auto* stored) { return stored->value_or(""); });
}

Result<void> discard_oldest_event(StoreTransaction& store, std::uint64_t queue_id, Queue& queue) {
  const std::string slot_key = make_slot_key(queue_id, queue.first_position++);
  const Result<Slot> slot = read_record(store, slot_key).map(decode_slot);
  SEQLINK_RETURN_IF_ERROR(slot);
  queue.byte_count -= slot->byte_count;
  queue.last_discarded_number = slot->event_number;
  queue.last_discarded_time_us = slot->time_us;
  SEQLINK_RETURN_IF_ERROR(store.write_value(Family::event, slot_key, std::nullopt));
  return store.write_value(Family::event, make_event_key(slot->event_number), std::nullopt);
}

Result<void> append_event(StoreTransaction& store, std::uint64_t time_us, const std::string& encoded) {
  const std::optional<Event> event = parse_proto<Event>(encoded);
  if (!event) return {};
  const std::uint64_t queue_id = std::uint64_t{event->kind()} * 2 + (event->actor().empty() ? 0 : 1);
  const std::string queue_key = concatenate(kQueuePrefix, encode_integer(queue_id));
  Result<Queue> queue = read_record(store, queue_key).map(decode_queue);
  SEQLINK_RETURN_IF_ERROR(queue);
  SEQLINK_RETURN_IF_ERROR(store.add_to_integer(Family::event, kLastNumberKey, 1));
  const Result<std::uint64_t> number = store.read_integer(Family::event, kLastNumberKey);
  SEQLINK_RETURN_IF_ERROR(number);
  const std::uint64_t byte_count = kEventOverheadBytes + encoded.size();
  while (queue->first_position < queue->end_position && queue->byte_count + byte_count > kMaxEventQueueBytes)
    SEQLINK_RETURN_IF_ERROR(discard_oldest_event(store, queue_id, *queue));
  SEQLINK_RETURN_IF_ERROR(
      store.write_value(Family::event, make_event_key(*number), encode_integer(time_us) + encoded));
  SEQLINK_RETURN_IF_ERROR(store.write_value(Family::event, make_slot_key(queue_id, queue->end_position),
                                            encode_integers({*number, time_us, byte_count})));
  return store.write_value(
      Family::event, queue_key,
      encode_integers({queue->first_position, queue->end_position + 1, queue->byte_count + byte_count,
                       queue->last_discarded_number, queue->last_discarded_time_us}));
}

bool matches_kind_and_subject(const client::proto::ListEvents& request, std::string_view encoded) {
  if (!request.has_kind() && request.subject().empty()) return true;
  const std::optional<Event> event = parse_proto<Event>(encoded);
  if (!event || (request.has_kind() && request.kind() != event->kind())) return false;
  const auto is_requested = [&](std::string_view subject) {
    // The subject of a fence is a client ID, which starts with the certificate name.
    const bool is_fence = event->kind() == static_cast<std::uint32_t>(EventKind::blocklist);
    return subject == request.subject() ||
           (is_fence && subject.substr(0, subject.find('@')) == request.subject());
  };
  return request.subject().empty() ||
         std::any_of(event->subjects().begin(), event->subjects().end(), is_requested) ||
         std::any_of(event->hosts().begin(), event->hosts().end(), is_requested);
}

// Names the epoch to which forced recoveries have moved the event's change. `renumberings` is by the old
// epoch.
void renumber_map_epoch(const std::map<MapEpoch, MapEpoch>& renumberings, std::string& encoded) {
  std::optional<Event> event = renumberings.empty() ? std::nullopt : parse_proto<Event>(encoded);
  if (!event || !renumberings.contains({event->map_epoch()})) return;
  for (const auto& [old_epoch, new_epoch] : renumberings) {
    if (event->map_epoch() == old_epoch.value) event->set_map_epoch(new_epoch.value);
  }
  encoded = event->SerializeAsString();
}

}  // namespace

std::string encode_event_batch(map::proto::EventBatch batch, consensus::WallTime time) {
  batch.set_time_us(time.time_since_epoch().count());
  return batch.SerializeAsString();
}

Result<void> append_events(StoreTransaction& store, std::string_view encoded_batch) {
  const auto batch = parse_proto<map::proto::EventBatch>(encoded_batch);
  if (!batch) return {};
  if (batch->has_member_list_index()) {
    const Result<std::uint64_t> described_index = store.read_integer(Family::event, kMemberListKey);
    SEQLINK_RETURN_IF_ERROR(described_index);
    if (*described_index == batch->member_list_index()) return {};
    SEQLINK_RETURN_IF_ERROR(store.write_integer(Family::event, kMemberListKey, batch->member_list_index()));
  }
  for (const std::string& event : batch->events())
    SEQLINK_RETURN_IF_ERROR(append_event(store, static_cast<std::uint64_t>(batch->time_us()), event));
  return {};
}

Result<void> skip_event_numbers(StoreTransaction& store, std::uint64_t first_version) {
  return store.read_integer(Family::event, kLastNumberKey).and_then([&](std::uint64_t last_number) {
    return store.write_integer(Family::event, kLastNumberKey, std::max(last_number, first_version));
  });
}

Result<void> execute_list_events(const Snapshot& snapshot, const client::proto::ListEvents& request,
                                 client::proto::Response& response) {
  map::proto::EventPage page;
  const auto add_queue = [&](std::string_view key, std::string_view stored) {
    key.remove_prefix(kQueuePrefix.size());
    const Queue queue = decode_queue(stored);
    const auto time_us = static_cast<std::int64_t>(queue.last_discarded_time_us);
    if ((!request.has_kind() || request.kind() == consume_number(key) / 2) &&
        queue.last_discarded_number > request.after_number() && time_us >= request.min_time_us())
      page.set_discarded_time_us(std::max(page.discarded_time_us(), time_us));
    return true;
  };
  SEQLINK_RETURN_IF_ERROR(scan_prefix(snapshot, Family::event, kQueuePrefix, "", add_queue));

  std::map<MapEpoch, MapEpoch> renumberings;
  const auto add_renumbering = [&](std::string_view, std::string_view command) {
    if (const auto renumbering = map::find_renumbering(command)) renumberings.insert(*renumbering);
    return true;
  };
  SEQLINK_RETURN_IF_ERROR(scan_prefix(snapshot, Family::map, map::kSkipKeyPrefix, "", add_renumbering));

  std::size_t scanned_bytes = 0;
  std::size_t page_bytes = 0;
  // The leaders' clocks can differ, so the times are not sorted.
  const auto add_event = [&](std::string_view key, std::string_view stored) {
    key.remove_prefix(kEventPrefix.size());
    const std::uint64_t number = consume_number(key);
    const auto time_us = static_cast<std::int64_t>(consume_number(stored));
    scanned_bytes += kEventOverheadBytes + stored.size();
    if (time_us >= request.min_time_us() && matches_kind_and_subject(request, stored)) {
      map::proto::EventPage::Item& item = *page.add_items();
      item.set_number(number);
      item.set_time_us(time_us);
      renumber_map_epoch(renumberings, item.mutable_event()->assign(stored));
      page_bytes += kEventOverheadBytes + stored.size();
    }
    if (scanned_bytes >= kMaxScannedBytes || page_bytes >= kMaxPageBytes) page.set_next_after_number(number);
    return !page.has_next_after_number();
  };
  SEQLINK_RETURN_IF_ERROR(scan_prefix(snapshot, Family::event, kEventPrefix,
                                      make_event_key(request.after_number()) + '\0', add_event));
  response.set_event_page(page.SerializeAsString());
  return {};
}

}  // namespace seqlink::monitor
