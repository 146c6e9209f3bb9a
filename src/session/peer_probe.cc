#include "session/peer_probe.h"

namespace seqlink::session {

bool PeerProbe::try_start_timer(ProbeTimers::Kind kind, TimePoint now) {
  if (state_ == State::idle) {
    timers_ = context_.is_peer_client ? nullptr : context_.host.get_probe_timers();
    if (timers_ == nullptr || !timers_->get_results().is_enabled()) return false;
    wait_start_time_ = now;
  }
  timers_->start_timer(timer_, kind, context_.host, now);
  return true;
}

void PeerProbe::stop_timer() {
  if (state_ != State::idle) timers_->stop_timer(timer_);
}

void PeerProbe::start_wait(bool is_plain, TimePoint now) {
  if (!try_start_timer(is_one_way_ ? ProbeTimers::Kind::one_way_wait : ProbeTimers::Kind::wait, now)) return;
  state_ = State::waiting;
  if (!is_plain || timed_request_ != 0) return;
  timed_request_ = context_.counters.messages_accepted;
  timed_request_time_ = now;
}

void PeerProbe::record_messages(TimePoint now) {
  balance_.record_receipt(std::exchange(new_message_count_, 0), context_.counters.messages_accepted, now);
  if (timed_request_ == 0 || !balance_.is_answered(timed_request_)) return;
  timed_request_ = 0;
  sample_.min_response_time = std::min(sample_.min_response_time, now - timed_request_time_);
  ++sample_.response_count;
}

ResponseSample PeerProbe::take_response_sample() {
  const ResponseSample plain_sample = std::exchange(sample_, {});
  ResponseSample sample = call_timer_.take_sample(context_.host.get_time()).value_or(plain_sample);
  sample.has_answered_peer = plain_sample.has_answered_peer;
  return sample;
}

void PeerProbe::start_ping(TimePoint now) {
  if (state_ > State::waiting || !try_start_timer(ProbeTimers::Kind::ping, now)) return;
  state_ = State::ping_unwritten;
  // A longer wait was one for the limit on Pings, and no delay of the network.
  wait_start_time_ = std::max(wait_start_time_, now - ProbeTimers::kPingDelay);
}

void PeerProbe::handle_expiry(TimePoint now) {
  if (state_ == State::waiting) return start_ping(now);
  stop_timer();
  state_ = State::unanswered;
  timed_request_ = 0;  // An outage is no slowness.
  call_timer_.cancel_timing();
  timers_->get_results().set_unanswered(context_.peer_name, true);
}

void PeerProbe::handle_answer(TimePoint now) {
  is_one_way_ = now - wait_start_time_ >= ProbeTimers::kPingDelay && state_ != State::unanswered;
  if (state_ != State::waiting) {
    timers_->get_results().record_delay(context_.peer_name, now - wait_start_time_,
                                        static_cast<std::size_t>(context_.settings.dial_spread->peer_count),
                                        now);
  }
  reset_state();
}

void PeerProbe::end_connection() {
  timed_request_ = 0;
  call_timer_.cancel_timing();
  call_meter_.cancel_timing();
  if (state_ != State::unanswered) reset_state();
}

void PeerProbe::reset_state() {
  stop_timer();
  if (std::exchange(state_, State::idle) == State::unanswered)
    timers_->get_results().set_unanswered(context_.peer_name, false);
}

}  // namespace seqlink::session
