#include "simulation/session/primary_scenario.h"

namespace seqlink::session::simulation {
namespace {

constexpr Duration kStepInterval = 50ms;
constexpr Duration kWarmupDuration = 200ms;
constexpr Duration kTroubleDuration = 3s;
constexpr Duration kKillInterval = 100ms;
// The limit on the delay needs this long to drain the queue that precedes its first late message.
constexpr Duration kOverloadDuration = 10s;
constexpr Duration kMaxExtraWait = 1s;
constexpr Duration kMaxQueueingDelay = 2s;

}  // namespace

PrimaryScenario::PrimaryScenario(Simulation& simulation) : simulation_(simulation) {}

// The second daemon is healthy, and those after it will be stuck.
Link& PrimaryScenario::choose_replica(const SessionRecord& client_session) {
  const auto& client = static_cast<const Process&>(*client_session.message_counterpart->link->process);
  const std::size_t client_index = client.get_node_index() - options_.daemon_count;
  const bool is_stuck =
      options_.stuck_daemon_count > 0 &&
      (client_index >= kHealthyClientCount || (options_.primary_trouble == PrimaryTrouble::mixed_writes &&
                                               ++progress_[client_index].write_count % 2 == 0));
  return primary_.get_link(
      primary_.world.daemon_names[is_stuck ? 2 + client_index % options_.stuck_daemon_count : 1]);
}

// A rejected client retries at once.
void PrimaryScenario::send_requests(std::size_t client_index) {
  Process& client = get_client(client_index);
  if (client.is_paused()) return;
  const PrimaryTrouble trouble = options_.primary_trouble;
  const bool is_read = trouble == PrimaryTrouble::dying_readers || trouble == PrimaryTrouble::unread_replies;
  const bool is_forwarded = !is_read && trouble != PrimaryTrouble::overload;
  CallWorkload& calls = client.application.get_calls();
  std::size_t depth = client_index < kHealthyClientCount ? 1 : options_.burst_count;
  if (client_index < kHealthyClientCount && trouble == PrimaryTrouble::mixed_writes)
    depth = calls.get_open_call_count() + 2;  // An open loop.
  for (std::size_t count = calls.get_open_call_count(); count < depth; ++count)
    calls.send_request(client.get_link(primary_.name), is_read ? 0 : options_.payload_bytes,
                       is_forwarded ? 1 : 0);
}

void PrimaryScenario::cause_trouble() {
  if (scheduler_.get_time() < next_trouble_at_) return;
  if (options_.primary_trouble == PrimaryTrouble::unread_replies) {
    next_trouble_at_ = TimePoint::max();
    for (std::size_t index = kHealthyClientCount; index < options_.client_count; ++index)
      scheduler_.schedule_step(options_.latency, [this, index] {
        simulation_.stop_process(options_.daemon_count + index, options_.stop_kind);
      });
  } else if (options_.stuck_daemon_count > 0) {
    if (stopped_replica_count_ == options_.stuck_daemon_count) return;
    stopped_replica_count_ += 1 + scheduler_.draw_below(options_.stuck_daemon_count - stopped_replica_count_);
    simulation_.stop_daemons(stopped_replica_count_, options_.stop_kind);
    next_trouble_at_ = scheduler_.get_time() + kMaxExtraWait + 250ms + scheduler_.draw_duration(250ms);
  } else if (options_.primary_trouble != PrimaryTrouble::overload) {
    next_trouble_at_ = scheduler_.get_time() + kKillInterval;
    scheduler_.schedule_step(scheduler_.draw_duration(8 * options_.latency), [this] { kill_client(); });
  }
}

// In the middle of its requests or of their replies. A new client takes its place.
void PrimaryScenario::kill_client() {
  const std::size_t index =
      kHealthyClientCount + scheduler_.draw_below(options_.client_count - kHealthyClientCount);
  get_client(index).crash_process(/*is_silent=*/options_.stop_kind != StopKind::pause);
  simulation_.start_process(options_.daemon_count + index);
}

Duration PrimaryScenario::get_longest_wait() {
  Duration longest_wait{};
  for (std::size_t index = 0; index < kHealthyClientCount; ++index) {
    const std::size_t reply_count = get_client(index).application.get_calls().get_reply_count();
    if (progress_[index].reply_count != reply_count || progress_[index].time == TimePoint()) {
      progress_[index].reply_count = reply_count;
      progress_[index].time = scheduler_.get_time();
    }
    longest_wait = std::max(longest_wait, scheduler_.get_time() - progress_[index].time);
  }
  return longest_wait;
}

// Even without trouble, a request waits for a turn of each other client, which takes two round trips.
Duration PrimaryScenario::get_max_wait() const {
  const auto client_count = static_cast<int>(options_.client_count);
  const Duration round_time = 4 * options_.latency * client_count;
  // A turn then takes the worker's time. New sessions queue apart, so they can take a second one.
  if (options_.primary_trouble == PrimaryTrouble::overload)
    return kMaxQueueingDelay + 2 * options_.worker_time * client_count;
  // Wider than P3: see RejectedClientKnownIssueTest.
  if (options_.primary_trouble == PrimaryTrouble::mixed_writes)
    return kMaxExtraWait + 2 * kStepInterval + round_time * static_cast<int>(options_.burst_count);
  return kMaxExtraWait + round_time;
}

void PrimaryScenario::check_queueing_delay() const {
  const std::size_t request_count =
      primary_.inbox_budget.get_used_bytes() / flow::get_message_cost(options_.payload_bytes);
  const Duration delay = options_.worker_time * static_cast<int>(request_count);
  check_that(delay <= kMaxQueueingDelay, "P4: {} admits {} requests, which its worker needs {} ms for",
             primary_.label, request_count, delay / 1ms);
}

Duration PrimaryScenario::run_scenario() {
  primary_.application.get_calls().choose_replica = [this](const SessionRecord& session) -> Link& {
    return choose_replica(session);
  };
  const bool is_overload = options_.primary_trouble == PrimaryTrouble::overload;
  next_trouble_at_ = scheduler_.get_time() + kWarmupDuration;
  const TimePoint end_time = next_trouble_at_ + (is_overload ? kOverloadDuration : kTroubleDuration);
  const Duration max_wait = get_max_wait();
  Duration longest_wait{};
  while (scheduler_.get_time() < end_time) {
    for (std::size_t index = 0; index < options_.client_count; ++index) send_requests(index);
    cause_trouble();
    simulation_.run_for(kStepInterval);
    longest_wait = std::max(longest_wait, get_longest_wait());
    check_that(longest_wait <= max_wait, "P3: a healthy client gets no reply for {} ms", longest_wait / 1ms);
  }
  if (is_overload) check_queueing_delay();
  primary_.application.get_calls().choose_replica = nullptr;
  return longest_wait;
}

}  // namespace seqlink::session::simulation
