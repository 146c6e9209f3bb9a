#include "simulation/session/call_workload.h"

#include "simulation/session/process.h"

namespace seqlink::session::simulation {
namespace {

constexpr Channel kClientRequest = 0;
constexpr Channel kReplication = 1;
constexpr Channel kReplicaReply = 2;
constexpr Channel kClientReply = 3;

Link& get_link(const SessionRecord& session) { return static_cast<Link&>(*session.link); }

}  // namespace

void CallWorkload::send_burst(SessionRecord& session) {
  Scheduler& scheduler = process_.world.scheduler;
  for (std::size_t count = 1 + scheduler.draw_below(process_.world.options.burst_count); count > 0; --count) {
    const std::size_t index = calls_.size();
    // A read is small, and its reply may be large.
    const auto replica_count = static_cast<std::uint32_t>(scheduler.draw_below(3));
    start_call(session, replica_count > 0 ? process_.application.draw_payload_bytes() : 0, replica_count,
               draw_timeout(), nullptr);
    if (calls_.size() > index && scheduler.draw_percent(10)) cancel_call(index);
  }
}

void CallWorkload::send_request(Link& link, std::size_t payload_bytes, std::uint32_t replica_count) {
  start_call(*process_.application.open_session(link), payload_bytes, replica_count, Duration::max(),
             nullptr);
}

Duration CallWorkload::draw_timeout() {
  World& world = process_.world;
  return world.scheduler.draw_percent(world.options.call_failure_percent)
             ? world.scheduler.draw_duration(3s, 12)
             : Duration::max();
}

Message CallWorkload::make_message(const SessionRecord& session, Channel channel, std::size_t payload_bytes,
                                   std::uint32_t replica_count) const {
  payload_bytes = std::min<std::size_t>(payload_bytes, process_.settings.limits.payload_bytes[channel]);
  Message message = Checker::make_message(session, channel, payload_bytes, 0, replica_count);
  message.min_map_epoch = process_.world.fencing.draw_min_map_epoch();
  message.origin = process_.world.fencing.make_origin(message);
  return message;
}

void CallWorkload::start_call(SessionRecord& session, std::size_t payload_bytes, std::uint32_t replica_count,
                              Duration timeout, const RequestPointer& source) {
  World& world = process_.world;
  const TimePoint deadline =
      timeout == Duration::max() ? TimePoint::max() : world.scheduler.get_time() + timeout;
  Message request =
      make_message(session, source ? kReplication : kClientRequest, payload_bytes, replica_count);
  request.call_tag.start_time = world.scheduler.get_time();
  CallCallback callback = CallToken{calls_.size()};
  const DeferralHolds holds = source ? begin_holds(source) : DeferralHolds();
  Expected<CallId, ErrorCode> id;
  get_link(session).update_peer([&](Peer& peer) {
    id = peer.start_call(session, request, deadline, callback, source ? &holds : nullptr,
                         Overdraft::unlimited);
    if (!id) return;
    world.checker.record_submission(session, request);
    // This step may have withdrawn calls, which the stream still lists. A negative exclusion adds their cost.
    const std::size_t deferred_bytes = session.streams[request.channel].get_deferred_bytes();
    const flow::MemoryAccount& account = session.channels.find_channel(request.channel)->sender.get_account();
    if (process_.send_budget.is_short(account.get_deferred_bytes() - deferred_bytes))
      process_.memory_short_at = world.scheduler.get_time();
    if (deferred_bytes > process_.send_budget.get_limit_bytes() / 32)
      get_link(session).large_backlog_at[request.channel] = world.scheduler.get_time();
    if (source) session.calls.set_source(*id, request.channel, source->source);
    if (source && source->session->reset_reason) peer.withdraw_call(session, *id, ErrorCode::cancelled);
  });
  if (id) {
    calls_.push_back({&session, *id, deadline, source, world.scheduler.get_time()});
    ++open_call_count_;
  } else if (source) {
    check_that(session.reset_reason || id.error() == ErrorCode::message_too_large,
               "calls: a forward fails with {}", to_string(id.error()));
    reject_request(source);
  }
  if (id && source) {
    const Duration stall_time = get_link(session).peer.get_stall_time(session, request.channel);
    if (stall_time >= 250ms)
      request_windows_[{source->session->id, source->channel}].indexes.erase(source->tag.index);
    get_link(*source->session).update_peer([&](Peer& peer) {
      peer.exempt_request(*source->session, source->channel, {source->tag.index + std::uint64_t{1}},
                          stall_time);
    });
  }
  if (source) end_unused_holds(holds);
  if (!id || timeout == Duration::max()) return;
  process_.schedule_step(timeout, [this, &session] {
    get_link(session).update_peer(
        [&](Peer& peer) { peer.expire_calls(session, process_.world.scheduler.get_time()); });
  });
}

void CallWorkload::cancel_call(std::size_t index) {
  World& world = process_.world;
  if (!world.scheduler.draw_percent(world.options.call_failure_percent)) return;
  process_.schedule_step(world.scheduler.draw_duration(1s, 14), [&call = calls_[index]] {
    get_link(*call.session).update_peer([&](Peer& peer) {
      call.is_cancelled = peer.end_call(*call.session, call.id, ErrorCode::cancelled);
    });
    check_that(!call.has_ended || !call.is_cancelled, "calls: call {} is cancelled after its end",
               call.id.value);
  });
}

void CallWorkload::handle_event(SessionRecord& session, Event& event) {
  if (event.kind == Event::Kind::reset) handle_source_reset(session);
  if (event.kind == Event::Kind::reset || event.kind == Event::Kind::writable) schedule_worker();
  if (event.completions) {
    for (const FailedCall& failure : event.completions->failed_calls) handle_failure(session, failure);
    for (const std::shared_ptr<void>& hold : event.completions->holds) end_hold(hold);
    for (const std::shared_ptr<void>& hold : event.completions->ended_holds) end_hold(hold);
  }
  if (event.kind != Event::Kind::message) return;
  const bool is_above_limit = event.tenant_verdict.reached_limit != flow::TenantQuota::Limit::none;
  const auto request = std::make_shared<Request>(
      Request{&session, event.message.channel,
              process_.world.checker.record_delivery(session, event.sequence, event.message, is_above_limit),
              get_call_id(event.message.call_tag), event.message.payload.size()});
  ++held_request_count_;
  request->source = std::make_shared<flow::MessageSource>(
      flow::MessageSource{process_.inbox_budget.get_pressure(), flow::get_message_cost(event.message)});
  if (is_above_limit) return reject_request(request);
  if (is_request_tag(event.message.call_tag)) return handle_request(request, event.message);
  handle_reply(session, event);
  confirm_request(*request, ReleasedBy::handler);
}

CallWorkload::Call& CallWorkload::end_call(const CallCallback& callback, CallId id) {
  Call& call = calls_.at(callback.target<CallToken>()->index);
  check_that(call.id == id && !std::exchange(call.has_ended, true),
             "calls: call {} gets the result of call {}, or a second one", call.id.value, id.value);
  --open_call_count_;
  return call;
}

void CallWorkload::handle_failure(SessionRecord& session, const FailedCall& failure) {
  World& world = process_.world;
  world.scheduler.write_trace("{} learns that call {} of session {} has failed with {}, is_never_sent {}",
                              process_.label, failure.id.value, session.id, to_string(failure.error),
                              failure.is_never_sent);
  const Call& call = end_call(failure.callback, failure.id);
  const bool is_source_reset = call.source && call.source->session->reset_reason;
  // A peer that runs gets 1.5 s for each call, until two have had that time without a later confirmation.
  std::array<TimePoint, 2>& overdue_times = overdue_call_times_[session.id];
  const TimePoint now = world.scheduler.get_time();
  const bool is_overdue = call.source && now - call.started_at >= 1500ms;
  const bool may_end_early = is_overdue || overdue_times[0] > session.streams[kReplication].confirmed_at ||
                             get_link(session).stopped_inbox_at[kReplication] >= call.started_at;
  if (is_overdue) overdue_times = {overdue_times[1], now};
  bool has_cause = failure.error == ErrorCode::cancelled &&
                   (call.is_cancelled || (is_source_reset && failure.is_never_sent));
  if (!call.is_cancelled) {
    has_cause |= failure.error == ErrorCode::timed_out && world.scheduler.get_time() >= call.deadline;
    has_cause |= session.has_notice &&
                 failure.error == (session.reset_reason == ResetReason::fenced ? ErrorCode::fenced
                                                                               : ErrorCode::session_reset);
    has_cause |= failure.error == ErrorCode::outcome_unknown && call.source && !failure.is_never_sent &&
                 may_end_early && get_link(session).blocked_inbox_at[kReplication] >= call.started_at;
    const TimePoint shortage_at =
        std::max({process_.memory_short_at, get_link(session).large_backlog_at[kReplication],
                  get_link(session).blocked_inbox_at[kReplication]});
    has_cause |=
        failure.error == ErrorCode::unavailable && failure.is_never_sent && shortage_at >= call.started_at;
    has_cause |= failure.error == ErrorCode::message_too_large && failure.is_never_sent;
  }
  check_that(has_cause, "cause: call {} of session {} fails with {} without that cause", failure.id.value,
             session.id, to_string(failure.error));
  world.checker.record_call_failure(session, failure);
  if (call.source) reject_request(call.source);
  if (!failure.is_never_sent || session.has_notice) return;
  // The application may pass the result to another thread, and may prevent the gap by a reset.
  const auto finish = [this, &session, id = failure.id] { finish_withdrawal(session, id); };
  if (!world.has_faults || world.scheduler.draw_percent(50)) return finish();
  process_.application.defer_action(world.scheduler.draw_duration(500ms, 12), finish);
}

void CallWorkload::finish_withdrawal(SessionRecord& session, CallId id) {
  World& world = process_.world;
  const bool closes_session = world.has_faults && !session.reset_reason && world.scheduler.draw_percent(2);
  if (closes_session) process_.application.close_session(session, ResetReason::local_close);
  Checker::finish_withdrawal(session, id);
  get_link(session).update_peer(
      [&](Peer& peer) { peer.finish_withdrawal(session, id, world.scheduler.get_time()); });
}

void CallWorkload::handle_reply(SessionRecord& session, const Event& event) {
  if (!event.callback) return;
  const Call& call = end_call(event.callback, get_call_id(event.message.call_tag));
  check_that(call.session == &session && !call.is_cancelled,
             "calls: call {} gets a reply after its cancellation", call.id.value);
  const bool is_rejected = is_rejection_tag(event.message.call_tag);
  Statistics& statistics = process_.world.checker.statistics;
  ++(is_rejected ? statistics.rejected_calls : statistics.replied_calls);
  reply_count_ += is_rejected ? 0 : 1;
  if (!call.source) return;
  if (is_rejected) {
    reject_request(call.source);
  } else if (--call.source->missing_reply_count == 0) {
    try_reply(call.source, Overdraft::unlimited);
  }
}

void CallWorkload::handle_source_reset(const SessionRecord& session) {
  for (const Call& call : calls_) {
    if (call.has_ended || !call.source || call.source->session != &session) continue;
    get_link(*call.session).update_peer([&](Peer& peer) {
      peer.withdraw_call(*call.session, call.id, ErrorCode::cancelled);
    });
  }
}

void CallWorkload::handle_request(const RequestPointer& request, const Message& message) {
  World& world = process_.world;
  Scheduler& scheduler = world.scheduler;
  check_request_limit(*request);
  const auto reject_later = [&](Duration delay) {
    process_.application.defer_action(delay, [this, request] { reject_request(request); });
  };
  if (scripted_hold_count_ > 0) {
    --scripted_hold_count_;
    reject_later(1h);
  } else if (world.has_faults && scheduler.draw_percent(world.options.token_percent)) {
    reject_later(scheduler.draw_duration(10s, 10));
  } else if (request->tag.remaining_hops > 0 && !process_.is_client) {
    forward_write(request, forward_bytes.value_or(message.payload.size()));
  } else if (worker_time || scheduler.draw_percent(world.options.worker_percent)) {
    worker_queue_.push_back(request);
    peak_worker_queue_length_ = std::max(peak_worker_queue_length_, worker_queue_.size());
    schedule_worker();
  } else {
    try_reply(request, Overdraft::unlimited);
  }
}

// The limit can grow only after half of its stall timeout without a release by a worker.
void CallWorkload::check_request_limit(const Request& request) {
  const TimePoint now = process_.world.scheduler.get_time();
  RequestWindow& window = request_windows_[{request.session->id, request.channel}];
  window.indexes.insert(request.tag.index);
  window.started_at = std::min(window.started_at, now);
  check_that(window.indexes.size() <= process_.settings.max_requests_in_progress ||
                 !process_.world.has_faults || now - window.started_at >= HeldMessages::kStallTimeout / 2,
             "calls: session {} has {} requests in progress", request.session->id, window.indexes.size());
}

void CallWorkload::forward_write(const RequestPointer& request, std::size_t payload_bytes) {
  request->missing_reply_count = request->tag.remaining_hops;
  for (std::size_t count = request->missing_reply_count; count > 0 && !request->is_confirmed; --count) {
    SessionRecord* replica = process_.application.open_session(
        choose_replica ? choose_replica(*request->session) : process_.application.draw_link());
    if (replica == nullptr) return reject_request(request);
    const std::size_t index = calls_.size();
    start_call(*replica, payload_bytes, 0, draw_timeout(), request);
    if (calls_.size() > index && process_.world.scheduler.draw_percent(30)) cancel_call(index);
  }
}

void CallWorkload::schedule_worker() {
  if (worker_queue_.empty() || std::exchange(is_worker_scheduled_, true)) return;
  World& world = process_.world;
  Duration delay{};
  if (world.has_faults)
    delay = worker_time ? *worker_time : world.scheduler.draw_duration(2 * world.options.worker_time);
  process_.schedule_step(delay, [this] { run_worker(); });
}

void CallWorkload::run_worker() {
  is_worker_scheduled_ = false;
  if (is_worker_waiting_)
    worker_wait_ends_[worker_queue_.front()->session->id] = process_.world.scheduler.get_time();
  is_worker_waiting_ = !try_reply(worker_queue_.front(), Overdraft::none);
  if (is_worker_waiting_) return;  // Until a writable event.
  worker_queue_.pop_front();
  schedule_worker();
}

TimePoint CallWorkload::get_worker_wait_time(const SessionRecord& session) const {
  if (is_worker_waiting_ && worker_queue_.front()->session == &session)
    return process_.world.scheduler.get_time();
  const auto entry = worker_wait_ends_.find(session.id);
  return entry != worker_wait_ends_.end() ? entry->second : TimePoint::min();
}

bool CallWorkload::try_reply(const RequestPointer& request, Overdraft overdraft) {
  if (request->is_confirmed) return true;
  Message reply =
      make_message(*request->session, request->channel == kReplication ? kReplicaReply : kClientReply,
                   choose_reply_bytes ? choose_reply_bytes(request->payload_bytes)
                                      : process_.application.draw_payload_bytes(),
                   0);
  reply.call_tag = make_reply_tag(request->call_id);
  const auto result = send_answer(request, reply, overdraft);
  if (!result && flow::is_refusal(result.error()) && overdraft == Overdraft::none)
    worker_wait_ends_[request->session->id] = process_.world.scheduler.get_time();
  if (!result && result.error() == ErrorCode::would_block) {
    check_that(overdraft == Overdraft::none, "calls: a handler's reply fails with would_block");
    ++process_.world.checker.statistics.worker_waits;
    return false;
  }
  if (result) {
    confirm_request(*request, overdraft == Overdraft::none ? ReleasedBy::worker : ReleasedBy::handler);
  } else {
    reject_request(request);
  }
  return true;
}

void CallWorkload::reject_request(const RequestPointer& request) {
  if (request->is_confirmed) return;
  SessionRecord& session = *request->session;
  const Message product_rejection = make_rejection(request->call_id, ErrorCode::unavailable);
  Message rejection = make_message(session, product_rejection.channel, 0, 0);
  rejection.call_tag = product_rejection.call_tag;
  check_that(send_answer(request, rejection, Overdraft::unlimited) || session.reset_reason,
             "calls: a rejection fails in session {}", session.id);
  confirm_request(*request, ReleasedBy::worker);
}

Expected<void, ErrorCode> CallWorkload::send_answer(const RequestPointer& request, const Message& message,
                                                    Overdraft overdraft) {
  SessionRecord& session = *request->session;
  const DeferralHolds holds = begin_holds(request);
  Expected<void, ErrorCode> result;
  get_link(session).update_peer([&](Peer& peer) {
    result = peer.send_or_defer(session, message, holds, overdraft);
    if (result) process_.world.checker.record_submission(session, message);
    check_that(result || result.error() != ErrorCode::unavailable || process_.is_memory_short(),
               "P4: an answer in session {} is unavailable although memory is not short", session.id);
  });
  end_unused_holds(holds);
  return result;
}

DeferralHolds CallWorkload::begin_holds(const RequestPointer& request) {
  ++request->deferral_count;
  process_.application.change_pause_count(*request->session, request->channel, 1);
  return {std::make_shared<Hold>(Hold{request, true}), std::make_shared<Hold>(Hold{request, false})};
}

void CallWorkload::end_unused_holds(const DeferralHolds& holds) {
  if (holds.confirmation.use_count() > 1) return;
  end_hold(holds.pause);
  end_hold(holds.confirmation);
}

void CallWorkload::end_hold(const std::shared_ptr<void>& hold) {
  const auto& [request, is_pause] = *std::static_pointer_cast<Hold>(hold);
  if (is_pause) return process_.application.change_pause_count(*request->session, request->channel, -1);
  --request->deferral_count;
  release_if_finished(*request, ReleasedBy::worker);
}

void CallWorkload::confirm_request(Request& request, ReleasedBy released_by) {
  request.is_confirmed = true;
  if (request.deferral_count > 0) {
    get_link(*request.session).update_peer([&](Peer& peer) {
      peer.record_confirmation(*request.session, request.channel, {request.tag.index + std::uint64_t{1}});
    });
  }
  release_if_finished(request, released_by);
}

void CallWorkload::release_if_finished(Request& request, ReleasedBy released_by) {
  if (!request.is_confirmed || request.deferral_count > 0) return;
  --held_request_count_;
  request.source.reset();
  RequestWindow& window = request_windows_[{request.session->id, request.channel}];
  window.indexes.erase(request.tag.index);
  if (released_by == ReleasedBy::worker) window = {.started_at = process_.world.scheduler.get_time()};
  process_.application.release_token({request.session, request.channel, request.tag}, released_by);
}

}  // namespace seqlink::session::simulation
