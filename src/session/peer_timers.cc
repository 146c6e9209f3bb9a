// Timeouts, keepalives and periodic flow-control work. No message starts or stops a timer.
#include <algorithm>

#include "session/peer.h"

namespace seqlink::session {

Duration Peer::get_tick_interval(const PeerSettings& settings) {
  return std::min({Duration(std::chrono::milliseconds(250)), settings.connection_timeout / 12,
                   settings.handshake_timeout / 4, settings.session_timeout / 4});
}

void Peer::handle_local_pause(Duration duration, TimePoint now) {
  const auto postpone_time = [&](TimePoint& time) { time = std::min(now, time + duration); };
  record_outage(duration, now);
  postpone_time(last_heard_at_);
  postpone_time(disconnected_at_);
  for (Handshake& handshake : handshakes_) postpone_time(handshake.started_at);
  if (active_.id.value == 0) return;
  postpone_time(active_.last_frame_at);
  postpone_time(active_.started_at);
}

bool Peer::is_keepalive_expected(TimePoint now) const {
  return now - active_.last_frame_at >=
         settings_.connection_timeout / 3 - get_tick_interval(settings_) * 3 / 2;
}

void Peer::handle_tick(TimePoint now, Duration dispatch_stall) {
  ++tick_count_;
  dispatch_stall_ = dispatch_stall;
  while (!handshakes_.empty()) {
    const Handshake oldest = *std::ranges::min_element(handshakes_, {}, &Handshake::started_at);
    if (now - oldest.started_at < settings_.handshake_timeout) break;
    handle_connection_error(oldest.id, "handshake_timeout expired", now);
  }
  if (!current_) return;
  silence_ = now - std::max(last_heard_at_, active_.last_frame_at);
  record_outage(silence_, now);

  handle_send_tick();
  handle_inbox_tick();
  if (active_.id.value == 0) {
    if (now - disconnected_at_ < settings_.session_timeout) return;
    reset_session(ResetReason::session_timeout, now);
    update_dial();
  } else if (!active_.has_resume && now - active_.started_at >= settings_.handshake_timeout) {
    handle_connection_error(active_.id, "handshake_timeout expired before RESUME", now);
  } else if (now - active_.last_frame_at >= settings_.connection_timeout) {
    handle_connection_error(active_.id, "connection_timeout expired", now);
  } else if (active_.has_resume) {
    handle_connection_tick(now);
  }
}

std::optional<MemoryBudget::Need> Peer::get_deadlock_need() const {
  const std::uint32_t depth = settings_.deadlock_detector->get_report(identity_.nonce).depth;
  if (depth < DeadlockDetector::kEscalationDepth) return std::nullopt;
  return depth < DeadlockDetector::kExclusiveDepth ? MemoryBudget::Need::deadlock
                                                   : MemoryBudget::Need::exclusive;
}

void Peer::handle_send_tick() {
  const bool has_blocked_send = settings_.deadlock_detector->has_blocked_send();
  SendStall stall;
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    SendAccount& account = send_accounts_[channel];
    account.handle_tick(silence_ >= settings_.connection_timeout / 2);
    if (const auto need = account.is_blocked() ? get_deadlock_need() : std::nullopt)
      account.escalate_need(*need);
    update_writable(channel);
    if (account.is_blocked()) {
      const std::size_t max_bytes = settings_.send_budget->get_shared_bytes() - account.get_missing_bytes();
      stall.max_borrowed_bytes = std::max(stall.max_borrowed_bytes.value_or(0), max_bytes);
    } else if (has_blocked_send && account.get_borrowed_bytes() > 0) {
      // A delayed ack would hold the memory, and look like a stall.
      SendQueue& queue = current_->channels[channel].send_queue;
      queue.ack_requested = queue.get_last_accepted();
    } else {
      continue;
    }
    // A queue that waits for its replay turn will move.
    if (!account.is_stalled() || (active_.pacing && has_credited_message(channel))) continue;
    stall.is_stalled = true;
    stall.borrowed_bytes += account.get_borrowed_bytes();
  }
  wait_edge_.handle_tick(stall);
}

void Peer::handle_inbox_tick() {
  bool is_slow = false;
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    Inbox& inbox = current_->channels[channel].inbox;
    const bool has_work = !inbox.entries.empty() || active_.cursors[channel].is_receiving ||
                          (inbox.is_paused && receive_credits_[channel].has_request());
    const auto head = has_work ? inbox.delivered.get_next() : SequenceNumber{};
    is_slow |= std::exchange(inbox.head_at_tick, head) == head && has_work && !inbox.is_paused_after_refusal;
  }
  wait_edge_.set_consumer_slow(is_slow);
}

void Peer::handle_connection_tick(TimePoint now) {
  const Duration interval = settings_.connection_timeout / 3;
  if (std::exchange(active_.has_written_since_tick, false)) {
    // The write was up to one tick ago. The jitter keeps connections made together from sending together.
    active_.idle_deadline =
        now + interval - get_tick_interval(settings_) * static_cast<int>(1 + random_() % 2);
  }
  if (now >= active_.keepalive_due_at) {
    active_.keepalive_due_at = now + interval;
    active_.is_keepalive_pending = true;
  }
  if (now >= active_.idle_deadline) active_.is_keepalive_pending = active_.is_keepalive_urgent = true;

  // The reply carries the peer's WaitReport.
  if (wait_edge_.is_stalled()) active_.is_probe_pending = true;
  if (active_.pacing) handle_replay_tick(now);

  constexpr std::uint64_t kCreditReturnTickCount = 8;
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    ReceiveCredit& credit = receive_credits_[channel];
    credit.refresh_capacity();
    // Only a message that would be dispatched at once can end a deadlock.
    const Inbox& inbox = current_->channels[channel].inbox;
    if (credit.has_request() && inbox.can_dispatch_on_receipt()) {
      if (const auto need = get_deadlock_need()) credit.escalate_request(*need);
    }
    ChannelCursor& cursor = active_.cursors[channel];
    if (tick_count_ % kCreditReturnTickCount != 0) continue;
    // Credit that stayed unused for the whole period goes back. A request that counted on it is repeated.
    const std::size_t standing_bytes = channel == 0 ? active_.peer_standing_credit_bytes : 0;
    if (cursor.min_credit_bytes > standing_bytes) {
      cursor.has_requested_credit = false;
      const std::size_t unused_bytes = cursor.min_credit_bytes - standing_bytes;
      cursor.credit_bytes -= unused_bytes;
      cursor.credit_return_bytes += unused_bytes;
    }
    cursor.min_credit_bytes = cursor.credit_bytes;
  }
}

}  // namespace seqlink::session
