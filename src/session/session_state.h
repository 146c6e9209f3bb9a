// One session: its channels and its pending events. Only its Peer changes it, and it is guarded like that
// Peer.
#pragma once

#include <bit>
#include <memory>
#include <optional>

#include "common/assert.h"
#include "flow/receive_queues.h"
#include "session/age_tracker.h"
#include "session/deferral.h"
#include "session/receive_channel.h"
#include "session/send_channel.h"

namespace seqlink::session {

// What the channels of a session share by weight.
enum class Resource : std::uint8_t { connection, dispatch };

struct ChannelState {
  ChannelState(flow::MemoryBudget& send_budget, flow::MemoryBudget& inbox_budget, Channel channel,
               std::uint32_t max_request_count)
      : index(channel), receiver(inbox_budget, channel, max_request_count), sender(send_budget, channel) {}

  [[nodiscard]] Duration get_unconfirmed_age(TimePoint now) const {
    return send_ages.get_age(sender.get_confirmed().get_next(), now);
  }
  [[nodiscard]] Duration get_confirmation_stall(TimePoint now) const {
    return std::min(get_unconfirmed_age(now), std::max(Duration::zero(), now - confirmation_progress_at));
  }
  // For how long the oldest received message has been the oldest.
  [[nodiscard]] Duration get_delivery_stall(TimePoint now) const {
    return receive_ages.get_age(receiver.get_oldest_waiting(), now);
  }

  const Channel index;
  bool is_unavailable = false;          // As of the last tick, a refused send would fail with that code.
  bool is_paused_for_deferral = false;  // And not by the application.
  std::unique_ptr<ChannelState> next;
  std::array<std::uint64_t, 2> virtual_times{};  // For each Resource: the service received, over the weight.
  flow::QueueEntry queue_entry;
  ReceiveChannel receiver;
  SendChannel sender;
  AgeTracker send_ages;
  AgeTracker receive_ages;
  SequenceNumber last_tick_confirmed;
  TimePoint confirmation_progress_at;
  TimePoint next_warning_at;  // Of a stalled delivery.
};

inline constexpr auto can_dispatch = [](const ChannelState& channel) {
  return channel.receiver.can_dispatch();
};

// The searches through a session's channels that each message causes.
enum class Scan : std::uint8_t { output, dispatch, acks, delays };

// The channels that a session has used. The others take no memory, and no time in a loop.
//
// Each Scan has a bitmask of the channels that may have changed since it found nothing to do for them, and
// touches no other. Any non-const access to a channel sets its bits, so a scan's condition must depend only
// on that channel, and a reference that is kept across a scan must not be used to change it.
class ChannelList {
 public:
  template <typename State>
  struct Iterator {
    State* state = nullptr;

    State& operator*() const { return *state; }
    void operator++() { state = state->next.get(); }
    bool operator==(const Iterator&) const = default;
  };

  [[nodiscard]] Iterator<ChannelState> begin() {
    changed_masks_.fill(used_mask_);
    return {first_ ? &*first_ : nullptr};
  }
  [[nodiscard]] Iterator<ChannelState> end() { return {}; }
  [[nodiscard]] Iterator<const ChannelState> begin() const { return {first_ ? &*first_ : nullptr}; }
  [[nodiscard]] Iterator<const ChannelState> end() const { return {}; }

  [[nodiscard]] const ChannelState* find_channel(Channel index) const { return by_index_[index]; }
  [[nodiscard]] ChannelState& use_channel(Channel index, flow::MemoryBudget& send_budget,
                                          flow::MemoryBudget& inbox_budget, std::uint32_t max_request_count) {
    ChannelState*& state = by_index_[index];
    mark_changed(index);
    if (state != nullptr) [[likely]]
      return *state;
    used_mask_ |= 1U << index;
    if (first_) {
      auto added = std::make_unique<ChannelState>(send_budget, inbox_budget, index, max_request_count);
      added->next = std::move(first_->next);
      first_->next = std::move(added);
      state = first_->next.get();
    } else {
      state = &first_.emplace(send_budget, inbox_budget, index, max_request_count);
    }
    state->sender.get_account().set_shard_index(shard_index_);
    state->receiver.get_account().set_shard_index(shard_index_);
    state->sender.get_account().set_tenant(tenant_.get());
    state->receiver.set_tenant(tenant_.get(), wakeup_handler_);
    return *state;
  }
  // Before the first channel.
  void set_shard_index(std::size_t shard_index) { shard_index_ = static_cast<std::uint16_t>(shard_index); }
  [[nodiscard]] std::size_t get_shard_index() const { return shard_index_; }
  // For a client's session, before its first channel. `handler` must exist until the session ends.
  void set_tenant(std::shared_ptr<flow::Tenant> tenant, flow::WakeupHandler& handler) {
    tenant_ = std::move(tenant);
    wakeup_handler_ = &handler;
  }
  [[nodiscard]] flow::Tenant* get_tenant() const { return tenant_.get(); }

  template <typename Predicate>
  [[nodiscard]] bool has_channel(Predicate predicate) const {
    auto channel = begin();
    while (channel != end() && !predicate(*channel)) ++channel;
    return channel != end();
  }

  // Like has_channel for both predicates. Only `is_enabled` may depend on more than the channel.
  template <typename Predicate, typename Filter>
  [[nodiscard]] bool has_changed_channel(Scan scan, Predicate predicate, Filter is_enabled) const {
    ChannelMask& mask = changed_masks_[static_cast<std::size_t>(scan)];
#ifndef NDEBUG
    for (const ChannelState& channel : *this)
      SEQLINK_ASSERT((mask >> channel.index & 1U) != 0 || !predicate(channel), "channel {}", channel.index);
#endif
    for (unsigned remaining = mask; remaining != 0; remaining &= remaining - 1) {
      const ChannelState& channel = *by_index_[std::countr_zero(remaining)];
      if (!predicate(channel)) {
        mask &= ~(1U << std::countr_zero(remaining));
      } else if (is_enabled(channel)) {
        return true;
      }
    }
    return false;
  }
  // Calls function(ChannelState&), which returns whether the channel needs another call. It must not make the
  // condition of another scan true.
  template <typename Function>
  void visit_changed_channels(Scan scan, Function function) {
    ChannelMask& mask = changed_masks_[static_cast<std::size_t>(scan)];
    for (unsigned remaining = mask; remaining != 0; remaining &= remaining - 1) {
      if (!function(*by_index_[std::countr_zero(remaining)])) mask &= ~(1U << std::countr_zero(remaining));
    }
  }

  // Start-time fair queuing: returns the eligible channel that is furthest behind its weight, or null. A
  // channel that was idle goes first, but has saved nothing up. `is_eligible` implies the condition of
  // Scan::output or Scan::dispatch.
  template <typename Predicate>
  [[nodiscard]] ChannelState* select_channel(Resource resource, Predicate is_eligible) {
    const auto kind = static_cast<std::size_t>(resource);
    const Scan scan = resource == Resource::connection ? Scan::output : Scan::dispatch;
    ChannelState* selected = nullptr;
    visit_changed_channels(scan, [&](ChannelState& channel) {
      const bool is_earlier =
          selected == nullptr || channel.virtual_times[kind] < selected->virtual_times[kind];
      if (is_earlier && is_eligible(channel)) selected = &channel;
      return true;
    });
    if (selected != nullptr) mark_changed(selected->index);
    return selected;
  }
  void charge_channel(Resource resource, ChannelState& channel, std::size_t cost, std::uint32_t weight) {
    constexpr std::uint64_t kTimeScale = 1 << 16;
    const auto kind = static_cast<std::size_t>(resource);
    std::uint64_t& clock = virtual_clocks_[kind];
    clock = std::max(clock, channel.virtual_times[kind]);
    if (clock >> 63 != 0) [[unlikely]] {  // Restarts before an overflow.
      clock = 0;
      for (ChannelState& other : *this) other.virtual_times[kind] = 0;
    }
    channel.virtual_times[kind] = clock + cost * kTimeScale / weight;
  }

 private:
  using ChannelMask = std::uint8_t;
  static_assert(kChannelCount <= 8);

  void mark_changed(Channel index) {
    for (ChannelMask& mask : changed_masks_) mask |= 1U << index;
  }

  mutable std::array<ChannelMask, 4> changed_masks_{};  // For each Scan.
  ChannelMask used_mask_ = 0;
  std::uint16_t shard_index_ = 0;
  std::array<std::uint64_t, 2> virtual_clocks_{};
  std::array<ChannelState*, kChannelCount> by_index_{};
  std::shared_ptr<flow::Tenant> tenant_;
  flow::WakeupHandler* wakeup_handler_ = nullptr;
  std::optional<ChannelState> first_;  // Stored inline: most sessions use one channel.
};

// The messages that one flush waits for.
struct FlushTarget {
  std::uint64_t last_ticket =
      0;  // A deferred message has no sequence number, because an earlier one can be withdrawn.
  std::array<SequenceNumber, kChannelCount> sequences;
};

class SessionState {
 public:
  [[nodiscard]] SequenceNumber get_confirmed(Channel index) const {
    const ChannelState* channel = channels.find_channel(index);
    return channel != nullptr ? channel->sender.get_confirmed() : SequenceNumber{};
  }
  // After the reset notice, this equals get_confirmed.
  [[nodiscard]] SequenceNumber get_last_accepted(Channel index) const {
    const ChannelState* channel = channels.find_channel(index);
    return channel != nullptr ? channel->sender.get_last_accepted() : SequenceNumber{};
  }
  // Whether a message up to that value of last_deferral_ticket is still deferred.
  [[nodiscard]] bool has_deferred_message(std::uint64_t max_ticket) const {
    return deferrals && std::ranges::any_of(deferrals->queues, [&](const DeferredQueue& queue) {
             return !queue.messages.empty() && queue.messages.front().ticket <= max_ticket;
           });
  }
  // `entry` is accepted, or is returned in the reset notice, with that number.
  void update_flush_targets(const DeferredMessage& entry, SequenceNumber sequence) const {
    for (FlushTarget* target : flush_targets) {
      if (entry.ticket <= target->last_ticket) target->sequences[entry.message.channel] = sequence;
    }
  }
  [[nodiscard]] std::size_t get_deferred_count() const {
    if (!deferrals) return 0;
    std::size_t count = 0;
    for (const DeferredQueue& queue : deferrals->queues) count += queue.messages.size();
    return count - deferrals->withdrawn_count;
  }
  [[nodiscard]] std::size_t get_unconfirmed_count() const {
    std::size_t count = 0;
    for (const ChannelState& channel : channels) count += channel.sender.get_queued_count();
    return count;
  }
  [[nodiscard]] bool is_paused(Channel index) const {
    const ChannelState* channel = channels.find_channel(index);
    return channel != nullptr && channel->receiver.is_paused();
  }
  [[nodiscard]] bool is_replaying() const {
    return channels.has_channel([](const ChannelState& channel) { return channel.sender.is_replaying(); });
  }
  // What a send fails with. Precondition: reset_reason is set.
  [[nodiscard]] ErrorCode get_reset_error() const {
    if (reset_reason == ResetReason::shutdown) return ErrorCode::shutting_down;
    return reset_reason == ResetReason::fenced ? ErrorCode::fenced : ErrorCode::session_reset;
  }
  void set_connection_state(ConnectionState state, TimePoint now) {
    if (state == ConnectionState::disconnected) {
      if (connection.state == state) return;
      disconnected_at = now;
    }
    connection.state = state;
    connection.changed_at = now;
    connection.is_dial_refused = false;
    has_connection_event = true;
  }
  void record_transmit_progress(TimePoint now) {
    transmit_progress_at = now;
    has_written_since_progress = false;
  }
  // Call it before the fragment is written.
  void record_fragment_write(TimePoint now) {
    if (!std::exchange(has_written_since_progress, true) && !has_data_in_flight()) transmit_progress_at = now;
    ++written_fragment_count;
  }
  // From `start` until `now`, the peer's report of progress was waiting behind bytes that moved.
  void exclude_from_transmit_stall(TimePoint start, TimePoint now) {
    start = std::max({start, transmit_progress_at, stall_excluded_until});
    if (start >= now) return;
    transmit_progress_at += now - start;
    stall_excluded_until = now;
  }
  [[nodiscard]] Duration get_transmit_stall(TimePoint now) const {
    return has_written_since_progress || has_data_in_flight()
               ? std::max(Duration::zero(), now - transmit_progress_at)
               : Duration::zero();
  }
  [[nodiscard]] bool has_data_in_flight() const {
    return written_fragment_count > arrived_fragment_count &&
           channels.has_channel(
               [](const ChannelState& channel) { return channel.sender.has_message_in_flight(); });
  }

  ConnectionChange connection;
  TimePoint disconnected_at;  // The start of session_timeout.
  std::optional<ResetReason> reset_reason;
  bool is_observed = false;        // The application has, or had, a handle.
  bool has_lost_messages = false;  // The reset left messages unconfirmed.
  bool has_writable_event = false;
  bool has_connection_event = false;
  MapEpoch max_sent_map_epoch;   // The highest min_map_epoch that the application has passed to it.
  Incarnation peer_incarnation;  // 0 while the handle is unbound.
  // Data and Continuation frames. The difference of the last two is in flight, as of the peer's last report.
  std::uint64_t received_fragment_count = 0;
  std::uint64_t written_fragment_count = 0;
  std::uint64_t arrived_fragment_count = 0;
  // The last arrival or ack, or the first write after it. Handshakes and keepalives do not count, because
  // they pass on a path that drops large packets.
  TimePoint transmit_progress_at;
  TimePoint stall_excluded_until;
  bool has_written_since_progress = false;
  std::unique_ptr<Completions> completions;  // Null unless an event is pending.
  std::unique_ptr<Deferrals> deferrals;      // Null unless a message is deferred.
  std::uint64_t last_deferral_ticket = 0;
  std::vector<FlushTarget*> flush_targets;  // The host adds one for each waiting flush.
  CallTable calls;
  ChannelList channels;
};

}  // namespace seqlink::session
