#include "event_queue.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <numeric>
#include <ranges>

namespace seqlink::python {
namespace {

// A peer that waits in a reply of its own takes a few tenths of a second to receive again.
constexpr Duration kHoldCheckInterval = std::chrono::milliseconds(500);

std::atomic<std::uint64_t> last_call_id = 0;

// Returns null for another kind of event.
template <typename T>
T* get_event_if(const Event& event) {
  const auto* pointer = std::get_if<std::shared_ptr<T>>(&event);
  return pointer != nullptr ? pointer->get() : nullptr;
}

bool is_withdrawal(const Event& event) {
  const auto* result = get_event_if<QueuedCallResult>(event);
  return result != nullptr && result->is_withdrawn;
}

bool returns_messages(const Event& event) {
  const auto* reset = get_event_if<SessionReset>(event);
  return reset != nullptr && reset->count_messages() > 0;
}

std::size_t count_message_bytes(const Message& message) {
  return message.payload.size() + message.metadata.size();
}

bool is_client_instance(const std::string& peer_name) {
  return get_certificate_name(peer_name).size() < peer_name.size();
}

// Returns null unless `event` is a delivery from a client instance.
const Session* get_client_session(const Event& event) {
  const auto* delivery = get_event_if<QueuedDelivery>(event);
  if (delivery == nullptr) return nullptr;
  return is_client_instance(delivery->session.get_peer_name()) ? &delivery->session : nullptr;
}

// Returns null unless `event` is a reset notice, or a delivery, which precedes its session's notice. The
// result of a call can follow that notice.
const Session* get_session_until_notice(const Event& event) {
  if (const auto* delivery = get_event_if<QueuedDelivery>(event)) return &delivery->session;
  const auto* reset = get_event_if<SessionReset>(event);
  return reset != nullptr ? &reset->session : nullptr;
}

}  // namespace

QueuedCallResult::QueuedCallResult(QueueSession target, Channel request_channel)
    : call_id(++last_call_id), session(std::move(target)), channel(request_channel) {}

QueuedDelivery::QueuedDelivery(Delivery& delivery, std::weak_ptr<EventQueue> queue)
    : session{std::move(delivery.session), std::move(queue)},
      peer_incarnation(delivery.peer_incarnation),
      sequence(delivery.sequence),
      message(std::move(delivery.message)),
      confirmation(delivery.defer_confirmation()) {}

std::size_t SessionReset::count_messages() const {
  std::size_t message_count = 0;
  for (const ResetNotice::ChannelNotice& channel : notice.channels)
    message_count += channel.unconfirmed.size();
  return message_count;
}

std::size_t SessionReset::count_bytes() const {
  std::size_t byte_count = 0;
  for (const ResetNotice::ChannelNotice& channel : notice.channels) {
    for (const UnconfirmedMessage& unconfirmed : channel.unconfirmed)
      byte_count +=
          unconfirmed.message.payload.size() + unconfirmed.message.metadata.size() + kMessageOverheadBytes;
  }
  return byte_count;
}

QueuedDelivery* get_delivery(const Event& event) {
  const auto* result = get_event_if<QueuedCallResult>(event);
  return result != nullptr ? result->reply.get() : get_event_if<QueuedDelivery>(event);
}

Handlers make_handlers(const std::shared_ptr<EventQueue>& queue) {
  const auto push_delivery = [&queue](Delivery& delivery) {
    queue->push_event(
        std::allocate_shared<QueuedDelivery>(BacklogAllocator<QueuedDelivery>(), delivery, queue));
  };
  const auto push_reset = [&queue](const Session& session, ResetNotice& notice) {
    queue->push_event(std::make_shared<SessionReset>(SessionReset{{session, queue}, std::move(notice)}));
  };
  return {.on_message = push_delivery,
          .on_reset = push_reset,
          .on_writable = [&queue](const Session& session) { queue->record_writable(session); }};
}

CallCallback make_call_callback(std::shared_ptr<QueuedCallResult> result,
                                std::weak_ptr<EventQueue> result_queue, bool confirms_reply) {
  return [result = std::move(result), result_queue = std::move(result_queue),
          confirms_reply](CallResult& reply) {
    if (reply) {
      result->reply = std::make_shared<QueuedDelivery>(*reply, result->session.queue);
      if (confirms_reply) result->reply->confirmation.confirm();
    } else {
      result->error = reply.error();
      result->is_never_sent = reply.is_never_sent();
      result->is_rejected = reply.is_rejected();
      result->rejection_reason = reply.get_rejection_reason();
      result->is_withdrawn = reply.is_never_sent() && reply.error() != ErrorCode::session_reset &&
                             reply.error() != ErrorCode::fenced && reply.error() != ErrorCode::protocol_error;
    }
    const auto queue = result_queue.lock();
    if (!queue) return;
    if (result->is_withdrawn) {
      queue->get_withdrawal_holds().add_hold(result->call_id, result->session, result->channel,
                                             reply.hold_later_messages());
    }
    queue->push_event(result);
  };
}

void EventQueue::push_event(Event event) {
  {
    const std::lock_guard lock(mutex_);
    if (auto* result = get_event_if<QueuedCallResult>(event)) {
      result->is_finished = true;
      unfinished_calls_.erase(result->call_id);
    }
    if (is_withdrawal(event)) {
      withdrawals_.push_back(std::get<std::shared_ptr<QueuedCallResult>>(std::move(event)));
    } else {
      insert_event(event);
    }
    signal_wakeup_descriptors();
  }
  event_available_.notify_all();
  session_writable_.notify_all();
}

void EventQueue::insert_event(const Event& event) {
  if (const auto* reset = get_event_if<SessionReset>(event)) {
    events_.push_barrier(reset->session.get_peer_name(), event);
    returned_bytes_ += reset->count_bytes();
    if (reset->notice.reason != ResetReason::shutdown && reset->count_messages() > 0)
      waiting_notices_.push_back(reset);
  } else if (const QueuedDelivery* delivery = get_delivery(event)) {
    events_.push_value(delivery->session.get_peer_name(), delivery->message.channel, event);
    message_bytes_[delivery->message.channel] += count_message_bytes(delivery->message);
  } else if (const auto* failure = get_event_if<QueuedCallResult>(event)) {
    events_.push_value(failure->session.get_peer_name(), failure->channel, event);
  } else {
    events_.push_value("", 0, event);  // The timers take turns as one more peer.
  }
}

void EventQueue::add_call(const QueuedCallResult& result, CallHandle call) {
  const std::lock_guard lock(mutex_);
  if (!result.is_finished)
    unfinished_calls_.emplace(result.call_id, UnfinishedCall{std::move(call), result.session.get_id()});
}

bool EventQueue::cancel_call(std::uint64_t call_id) {
  std::unique_lock lock(mutex_);
  const auto node = unfinished_calls_.extract(call_id);
  lock.unlock();
  return node && node.mapped().handle.cancel();
}

void EventQueue::record_reply(const QueuedDelivery& request, const Message& reply) {
  const Session& session = request.session;
  // A stuck client is evicted instead. Its own program holds this one's requests, which breaks their cycle.
  if (is_client_instance(session.get_peer_name())) return;
  const std::lock_guard lock(mutex_);
  if (is_closed_ || session.is_reset()) return;  // Its entry may have been erased already.
  ReplyBacklog& backlog = reply_backlogs_[session.get_id()];
  backlog.min_reply_channel = std::min(backlog.min_reply_channel, reply.channel);
  backlog.unchecked_bytes += count_message_bytes(reply);
  if (backlog.unchecked_bytes < send_limit_bytes_ / 16) return;
  backlog.unchecked_bytes = 0;
  const SessionStatus status = session.get_status();
  backlog.bytes = status.queued_bytes + status.deferred_bytes;
  if (status.deferred_bytes == 0 || backlog.hold_check_time) return;
  // By the channel rule, a hold may wait only for higher channels. The peer could hold those replies in turn.
  if (request.message.channel >= backlog.min_reply_channel) return;
  const SequenceNumber sequence = session.get_confirmed_sequence(reply.channel);
  if (std::exchange(backlog.confirmed_sequence, sequence) == sequence) return;
  events_.hold_values(session.get_peer_name(), request.message.channel,
                      [](const Event& event) { return get_delivery(event) != nullptr; });
  schedule_hold_check(session, backlog);
}

void EventQueue::schedule_hold_check(const Session& session, ReplyBacklog& backlog) {
  const TimePoint check_time = backlog.hold_check_time.emplace(Clock::now() + kHoldCheckInterval);
  session.get_messenger().schedule_task(check_time, [weak_queue = weak_from_this(), session, check_time] {
    if (const auto queue = weak_queue.lock()) queue->check_request_hold(session, check_time);
  });
}

// The peer may have stopped, or other senders may keep its backlog filled.
void EventQueue::check_request_hold(const Session& session, TimePoint check_time) {
  const std::lock_guard lock(mutex_);
  const auto entry = reply_backlogs_.find(session.get_id());
  if (entry == reply_backlogs_.end() || entry->second.hold_check_time != check_time) return;
  const SessionStatus status = session.get_status();
  const std::size_t bytes = status.queued_bytes + status.deferred_bytes;
  if (status.deferred_bytes == 0 || bytes >= std::exchange(entry->second.bytes, bytes))
    return end_request_hold(session, entry->second);
  schedule_hold_check(session, entry->second);
}

void EventQueue::end_request_hold(const Session& session, ReplyBacklog& backlog) {
  backlog.hold_check_time.reset();
  events_.release_values(session.get_peer_name());
  if (!is_receivable()) return;
  signal_wakeup_descriptors();
  event_available_.notify_all();
}

// The acceptance of a channel's last deferred message is such an event too.
void EventQueue::record_writable(const Session& session) {
  const std::lock_guard lock(mutex_);
  const auto entry = reply_backlogs_.find(session.get_id());
  if (entry != reply_backlogs_.end() && entry->second.hold_check_time &&
      session.get_status().deferred_bytes == 0)
    end_request_hold(session, entry->second);
  ++writable_count_;
  session_writable_.notify_all();
}

std::uint64_t EventQueue::get_writable_count() {
  const std::lock_guard lock(mutex_);
  return writable_count_;
}

void EventQueue::wait_for_writable(std::uint64_t previous_count, Duration timeout, const Session* session,
                                   Channel channel) {
  std::unique_lock lock(mutex_);
  session_writable_.wait_for(lock, timeout, [&] {
    return writable_count_ > previous_count ||
           (session != nullptr && has_many_events_locked(*session, channel));
  });
}

void EventQueue::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  events_.release_all_values();
  signal_wakeup_descriptors();
  event_available_.notify_all();
}

std::size_t EventQueue::limit_returned_bytes(const Messenger& messenger, std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  if (waiting_notices_.empty() || returned_bytes_ <= send_limit_bytes_ / 64) return max_count;
  if (returned_bytes_ + messenger.get_metrics().send_queue_bytes <= send_limit_bytes_ / 4 * 3) return 1;
  for (const SessionReset* reset : std::exchange(waiting_notices_, {}))
    events_.move_peer_to_front(reset->session.get_peer_name());
  return max_count;
}

bool EventQueue::try_grant_overdraft(Channel source_channel, const Session& target, Channel channel) {
  constexpr std::size_t kMaxMovedEventCount = 64;  // More would delay the other channels.
  const std::lock_guard lock(mutex_);
  if (target.is_reset()) return false;  // Its entry may have been erased already.
  std::uint64_t& min_sequence = overdraft_sequences_[target.get_id()][channel];
  const std::uint64_t sequence = target.get_confirmed_sequence(channel).value;
  // One overdraft is too few if the program sends several messages before it receives, or if it was granted
  // for the events of a peer that was not waiting.
  const auto is_extension_allowed = [&] {
    if (std::reduce(message_bytes_.begin() + source_channel + 1, message_bytes_.end()) <
        send_limit_bytes_ / 256)
      return false;
    const SessionStatus status = target.get_status();
    return status.queued_bytes + status.deferred_bytes < send_limit_bytes_ / 3 * 2 &&
           target.get_messenger().get_metrics().send_queue_bytes < send_limit_bytes_ / 4 * 3;
  };
  const bool is_extended = is_extension_allowed();
  if (sequence < min_sequence && !is_extended) return false;
  if (!events_.move_higher_channels_to_front(source_channel, kMaxMovedEventCount) && !is_extended)
    return false;
  min_sequence = sequence + 1;
  return true;
}

bool EventQueue::is_caller_receiver() {
  const std::lock_guard lock(mutex_);
  return receiver_thread_id_ == std::this_thread::get_id();
}

bool EventQueue::has_many_events(const Session& session, Channel channel) {
  const std::lock_guard lock(mutex_);
  return has_many_events_locked(session, channel);
}

bool EventQueue::has_many_events_locked(const Session& session, Channel channel) const {
  // A few events that a sending program ignores must not remove its limit.
  constexpr std::size_t kMaxMessagesPerEvent = 16;
  const std::size_t event_count = events_.count_values(session.get_peer_name(), channel);
  return event_count > 0 && session.get_status().queued_messages < kMaxMessagesPerEvent * event_count;
}

bool EventQueue::pop_events(std::vector<Event>& events, std::size_t max_count, const ReceiveTicket& ticket) {
  const std::lock_guard lock(mutex_);
  receiver_thread_id_ = std::this_thread::get_id();
  if (!is_receivable()) return false;

  if (!withdrawals_.empty()) {
    events.emplace_back(withdrawals_.front());
    withdrawal_holds_.assign_hold(withdrawals_.front()->call_id, ticket);
    withdrawals_.pop_front();
    return true;
  }
  events_.advance_turn();  // A turn lasts for at least one batch.
  const Session* client_session = nullptr;
  while (events.size() < max_count && !events_.is_empty()) {
    if (const Session* session = get_client_session(events_.get_front())) {
      if (client_session != nullptr && *session != *client_session) break;
      client_session = session;
    }
    const Event& event = events.emplace_back(events_.pop_front());
    record_popped_event(event);
    if (returns_messages(event)) break;
  }
  return true;
}

void EventQueue::record_popped_event(const Event& event) {
  if (const QueuedDelivery* delivery = get_delivery(event))
    message_bytes_[delivery->message.channel] -= count_message_bytes(delivery->message);
  if (const auto* delivery = get_event_if<QueuedDelivery>(event)) {
    known_sessions_.try_emplace(delivery->session.get_peer_name(), delivery->session);
  } else if (const auto* reset = get_event_if<SessionReset>(event)) {
    const auto entry = known_sessions_.find(reset->session.get_peer_name());
    if (entry != known_sessions_.end() && entry->second == reset->session) known_sessions_.erase(entry);
    unreported_sends_.erase_session(reset->session);
    returned_bytes_ -= reset->count_bytes();
    std::erase(waiting_notices_, reset);
    reply_backlogs_.erase(reset->session.get_id());
    overdraft_sequences_.erase(reset->session.get_id());
  }
}

void EventQueue::restore_events(std::vector<Event> events) {
  const std::lock_guard lock(mutex_);
  for (Event& event : events | std::views::reverse) {
    if (is_withdrawal(event)) {
      withdrawals_.push_front(std::get<std::shared_ptr<QueuedCallResult>>(event));
      withdrawal_holds_.unassign_hold(withdrawals_.front()->call_id);
      continue;
    }
    if (const auto* reset = get_event_if<SessionReset>(event)) {
      known_sessions_.insert_or_assign(reset->session.get_peer_name(), reset->session);
      unreported_sends_.record_send(reset->session, 0, UnreportedSends::kUnknownSequence);
      returned_bytes_ += reset->count_bytes();
    }
    if (const QueuedDelivery* delivery = get_delivery(event))
      message_bytes_[delivery->message.channel] += count_message_bytes(delivery->message);
    events_.push_front(std::move(event));
  }
  signal_wakeup_descriptors();
  event_available_.notify_all();
}

void EventQueue::wait_for_event(Duration timeout) {
  std::unique_lock lock(mutex_);
  event_available_.wait_for(lock, timeout, [this] { return is_receivable(); });
}

void EventQueue::add_wakeup_descriptor(int descriptor) {
  const std::lock_guard lock(mutex_);
  wakeup_descriptors_.push_back(descriptor);
  if (is_receivable()) signal_wakeup_descriptors();
}

void EventQueue::remove_wakeup_descriptor(int descriptor) {
  const std::lock_guard lock(mutex_);
  std::erase(wakeup_descriptors_, descriptor);
}

void EventQueue::signal_wakeup_descriptors() {
  for (const int descriptor : wakeup_descriptors_) ::eventfd_write(descriptor, 1);
  wakeup_descriptors_.clear();
}

std::unordered_set<std::uint64_t> EventQueue::list_sessions_with_calls() {
  const std::lock_guard lock(mutex_);
  std::unordered_set<std::uint64_t> session_ids;
  for (const auto& [call_id, call] : unfinished_calls_) session_ids.insert(call.session_id);
  for (const auto& result : withdrawals_) session_ids.insert(result->session.get_id());
  events_.visit_values([&](const Event& event) {
    const auto* result = get_event_if<QueuedCallResult>(event);
    if (result != nullptr && !result->reply) session_ids.insert(result->session.get_id());
  });
  return session_ids;
}

std::vector<Session> EventQueue::list_sessions_to_flush() {
  const std::unordered_set<std::uint64_t> ids_with_calls = list_sessions_with_calls();
  std::vector<Session> sessions;
  {
    const std::lock_guard lock(mutex_);
    std::ranges::copy(known_sessions_ | std::views::values, std::back_inserter(sessions));
  }
  std::erase_if(sessions, [&](const Session& session) {
    return !ids_with_calls.contains(session.get_id()) && !unreported_sends_.may_have_unconfirmed(session);
  });
  return sessions;
}

std::vector<std::shared_ptr<SessionReset>> EventQueue::list_unreported_resets() {
  const std::unordered_set<std::uint64_t> ids_with_calls = list_sessions_with_calls();
  std::vector<std::shared_ptr<SessionReset>> resets = list_resets_with_messages();
  std::erase_if(resets, [&](const std::shared_ptr<SessionReset>& reset) {
    return !ids_with_calls.contains(reset->session.get_id()) &&
           !unreported_sends_.may_have_unconfirmed(reset->session);
  });
  return resets;
}

std::vector<std::shared_ptr<SessionReset>> EventQueue::list_resets_with_messages() {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<SessionReset>> resets;
  events_.visit_values([&](const Event& event) {
    if (returns_messages(event)) resets.push_back(std::get<std::shared_ptr<SessionReset>>(event));
  });
  return resets;
}

std::size_t EventQueue::count_confirmed_messages() {
  const std::lock_guard lock(mutex_);
  std::size_t message_count = 0;
  events_.visit_values([&](const Event& event) {
    const QueuedDelivery* delivery = get_delivery(event);
    if (delivery != nullptr && delivery->is_confirmed_by_receive) ++message_count;
  });
  return message_count;
}

Result<Session> EventQueue::open_session(Messenger& messenger, const std::string& peer_name) {
  // Held during the call, so that the new session's reset cannot be popped before the session is recorded.
  const std::lock_guard lock(mutex_);
  if (const auto entry = known_sessions_.find(peer_name); entry != known_sessions_.end())
    return entry->second;
  // The peer may have opened a session of which the application has received nothing yet.
  const Event* first_event = events_.find_first_value(peer_name, [&](const Event& event) {
    const Session* queued_session = get_session_until_notice(event);
    return queued_session != nullptr && queued_session->get_peer_name() == peer_name;
  });
  Result<Session> session = first_event != nullptr && !is_closed_ ? *get_session_until_notice(*first_event)
                                                                  : messenger.open_session(peer_name);
  if (session) known_sessions_.emplace(peer_name, *session);
  return session;
}

}  // namespace seqlink::python
