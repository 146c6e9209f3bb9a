#include "messenger/submission_queue.h"

#include <bit>
#include <limits>

#include "common/assert.h"
#include "messenger/event_dispatch.h"

namespace seqlink::detail {

using session::Retry;

void SubmissionQueue::close_channels() {
  SEQLINK_ASSERT(sends_.empty());
  SEQLINK_ASSERT(releases_.empty());
  *this = {};
}

SequenceNumber SubmissionQueue::submit_message(const Message& message) {
  Send& send = sends_.emplace_back();
  send.message = message;
  send.is_new_work = get_running_delivery() == nullptr;
  reserved_bytes_[message.channel] -= flow::get_message_cost(message);
  SequenceNumber& sequence = last_sequences_[message.channel];
  return sequence = sequence.get_next();
}

session::CallId SubmissionQueue::submit_call(const Message& request, TimePoint deadline,
                                             CallCallback& callback,
                                             std::weak_ptr<const flow::MessageSource> source) {
  std::ignore = submit_message(request);
  last_call_id_ = last_call_id_.get_next();
  Send& send = sends_.back();
  send.message.call_tag = session::make_request_tag(last_call_id_, deadline, request.call_tag.start_time);
  send.callback = std::move(callback);
  send.source = std::move(source);
  return last_call_id_;
}

void SubmissionQueue::apply_submissions(session::Peer& peer) {
  for (Send& send : sends_) apply_send(peer, send);
  sends_.clear();
  for (const Release& release : releases_)
    peer.release_message(*session_, release.channel, release.sequence, release.released_by);
  releases_.clear();
}

void SubmissionQueue::apply_send(session::Peer& peer, Send& send) {
  if (send.is_new_work) peer.record_new_message(send.message.channel);
  if (!send.callback) {
    const SendResult result = peer.send_message(*session_, send.message, Retry::unneeded);
    SEQLINK_ASSERT(result.has_value(), "{}", to_string(result.error()));
    return;
  }
  const CallTag tag = send.message.call_tag;
  session_->advance_call_timer(tag.deadline);
  const auto call_id = peer.start_call(*session_, send.message, tag.deadline, send.callback, nullptr,
                                       session::Overdraft::none, Retry::unneeded);
  SEQLINK_ASSERT(call_id == session::get_call_id(tag), "call {}", session::get_call_id(tag).value);
  if (!send.source.expired())
    session_->calls.set_source(*call_id, send.message.channel, std::move(send.source));
}

void SubmissionQueue::update_reservations(session::Peer& peer) {
  // An ended session may have been destroyed, so only its address is used.
  if (static_cast<SessionHandle*>(peer.get_current_session()) != session_) return close_channels();
  last_call_id_ = session_->calls.get_last_id();
  is_map_epoch_supported_ = peer.is_map_epoch_supported();
  for (unsigned remaining = open_channels_; remaining != 0; remaining &= remaining - 1) {
    const auto channel = static_cast<Channel>(std::countr_zero(remaining));
    reserved_bytes_[channel] = std::min<std::size_t>(peer.reserve_send_capacity(*session_, channel),
                                                     std::numeric_limits<std::uint16_t>::max());
    last_sequences_[channel] = session_->get_last_accepted(channel);
  }
}

}  // namespace seqlink::detail
