#include "bench/daemon/load_daemon.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <condition_variable>
#include <csignal>
#include <ctime>

#include "bench/daemon/signals.h"
#include "bench/workload/fault_plan.h"
#include "cli/command_line.h"
#include "cli/standard_streams.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryCheckPeriod = 20ms;
constexpr Duration kDrainCheckPeriod = 100ms;
// The daemons' samples are spread over this interval, so that they do not cause a latency spike each second.
constexpr Duration kSampleSpread = 950ms;
// Monitors have machines of their own in a real cluster. Here they and the orchestrator share the cores with
// thousands of daemons, and at equal priority each would get only one daemon's share.
constexpr int kNiceIncrement = 15;

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void consume_cpu_time(Duration duration) {
  const Duration end_time = get_thread_cpu_time() + duration;
  while (get_thread_cpu_time() < end_time) {
  }
}

}  // namespace

LoadDaemon::LoadDaemon(const DaemonContext& context, const DaemonTransportFactory& create_transport)
    : context_(context),
      slot_(context.get_own_slot()),
      peers_(context.get_peer_count()),
      up_since_(context.workload.cluster.monitor_count == 0 ? Clock::now() : TimePoint::min()),
      transport_(create_transport(context, *this)),
      sessions_(dynamic_cast<SessionTransport*>(transport_.get())),
      tracker_(context, *transport_, sessions_, [this] { return enter_handler(); }),
      generator_(context, *transport_, tracker_),
      abort_fault_number_(slot_.abort_fault_number),
      rebind_fault_number_(slot_.rebind_fault_number) {
  slot_.connected_peer_count = 0;
  for (std::uint32_t index = 0; index < peers_.size(); ++index)
    peers_[index].reset_fault_number = get_reset_fault_number(index);
}

Result<void> LoadDaemon::run() {
  SEQLINK_RETURN_IF_ERROR(start_transport());
  TimePoint wake_time = Clock::now();
  while (true) {
    const std::optional<int> signal_number = wait_for_signal({SIGUSR1, SIGTERM}, wake_time);
    if (signal_number == SIGTERM) {
      generator_.cancel_schedule();
      break;
    }
    if (signal_number) apply_faults();
    const Phase phase = context_.get_phase();
    if (phase == Phase::exiting) break;
    wake_time = TimePoint::max();
    if (phase < Phase::running) continue;
    if (!is_load_started_) start_load();
    const TimePoint now = Clock::now();
    wake_time = std::min({update_samples(now), update_recovery(now), update_drain(now)});
  }
  finish_run();
  return {};
}

Result<void> LoadDaemon::start_transport() {
  // A comparison transport may deliver as soon as it starts. The messenger's handlers wait to be enabled.
  if (sessions_ != nullptr) SEQLINK_RETURN_IF_ERROR(sessions_->start());
  for (std::uint32_t index = 0; index < peers_.size(); ++index) tracker_.open_session(index);
  if (sessions_ == nullptr) return transport_->start();
  sessions_->enable_handlers();
  return {};
}

void LoadDaemon::start_load() {
  is_load_started_ = true;
  // A restarted daemon does not issue the operations that were scheduled while it was dead.
  generator_.start_workers(context_.get_run_time());
  if (context_.workload.application.lock_hold_time > Duration::zero()) {
    lock_holder_ = std::jthread([this](const std::stop_token& stop_token) { run_lock_holder(stop_token); });
  }
}

void LoadDaemon::finish_run() {
  lock_holder_ = {};
  generator_.stop_sender_threads();
  for (std::uint32_t index = 0; index < peers_.size(); ++index) tracker_.update_confirmations(index, false);
  transport_->stop();
  generator_.refuse_remaining_operations();
  tracker_.abandon_operations();
  record_sample(Clock::now());
  context_.recorder->mark_clean_exit();
}

void LoadDaemon::handle_connected(std::uint32_t peer_index) {
  ConnectionChange change{
      .state = ConnectionState::connected, .changed_at = Clock::now(), .connection_count = 1};
  change.established_at = change.changed_at;
  handle_connection_change(peer_index, change);
}

void LoadDaemon::handle_connection_change(std::uint32_t peer_index, const ConnectionChange& change) {
  context_.recorder->record_connection_change(context_.get_peer_daemon_index(peer_index), change);
  PeerState& peer = peers_[peer_index];
  const bool is_connected = change.state == ConnectionState::connected;
  peer.connected_since = is_connected ? change.established_at : TimePoint::min();
  if (is_connected && !std::exchange(peer.has_connected, true)) ++slot_.connected_peer_count;
}

void LoadDaemon::handle_message(std::uint32_t peer_index, const Message& message) {
  run_handler(peer_index, message, nullptr);
}

void LoadDaemon::handle_delivery(std::uint32_t peer_index, Delivery& delivery) {
  run_handler(peer_index, delivery.message, &delivery);
}

std::unique_lock<std::mutex> LoadDaemon::enter_handler() {
  const ApplicationSpec& application = context_.workload.application;
  if (const TimePoint blocked_until = slot_.handlers_blocked_until; blocked_until != TimePoint{}) {
    std::this_thread::sleep_until(blocked_until);
  }
  std::this_thread::sleep_for(slot_.handler_delay.load());
  std::unique_lock lock(application_mutex_, std::defer_lock);
  if (application.lock_hold_time > Duration::zero()) lock.lock();
  if (application.handler_cpu_time > Duration::zero()) consume_cpu_time(application.handler_cpu_time);
  return lock;
}

void LoadDaemon::run_handler(std::uint32_t peer_index, const Message& message, Delivery* delivery) {
  const std::unique_lock lock = enter_handler();
  tracker_.handle_message(peer_index, message, true, delivery);
}

void LoadDaemon::handle_unanswerable_message(std::uint32_t peer_index, const Message& message) {
  tracker_.handle_message(peer_index, message, false);
}

void LoadDaemon::handle_writable(std::uint32_t peer_index) { tracker_.handle_writable(peer_index); }

void LoadDaemon::handle_reset(std::uint32_t peer_index, const ResetNotice& notice) {
  peers_[peer_index].connected_since = TimePoint::min();
  tracker_.handle_reset(peer_index, notice);
}

void LoadDaemon::handle_session_available(std::uint32_t peer_index) { tracker_.open_session(peer_index); }

void LoadDaemon::handle_peer_map_state(std::uint32_t peer_index, PeerMapState state) {
  PeerState& peer = peers_[peer_index];
  const std::uint32_t daemon_index = context_.get_peer_daemon_index(peer_index);
  const bool was_up = std::exchange(peer.is_up, state.is_up);
  const std::optional<bool> was_unresponsive = std::exchange(peer.is_unresponsive, state.is_unresponsive);
  if (context_.get_phase() < Phase::closing) {
    const TimePoint now = Clock::now();
    if (was_up && !state.is_up) context_.recorder->record_peer_down(daemon_index, now);
    if (state.is_unresponsive && was_unresponsive != true)
      context_.recorder->record_peer_unresponsive(daemon_index, now, !was_unresponsive.has_value());
    if (!state.is_unresponsive && was_unresponsive == true)
      context_.recorder->record_peer_responsive(daemon_index, now);
  }
  tracker_.set_peer_unresponsive(peer_index, state.is_unresponsive);
}

void LoadDaemon::handle_own_map_state(bool is_up) {
  if (context_.get_phase() >= Phase::closing || (up_since_.load() != TimePoint::min()) == is_up) return;
  const TimePoint now = Clock::now();
  up_since_ = is_up ? now : TimePoint::min();
  context_.recorder->record_map_state(is_up, now);
}

std::uint32_t LoadDaemon::get_reset_fault_number(std::uint32_t peer_index) const {
  return std::max<std::uint32_t>(slot_.reset_fault_number,
                                 context_.get_peer_slot(peer_index).reset_fault_number);
}

void LoadDaemon::apply_faults() {
  if (sessions_ == nullptr || context_.get_phase() != Phase::running) return;
  sessions_->refresh_addresses();
  if (const std::uint32_t number = slot_.rebind_fault_number;
      std::exchange(rebind_fault_number_, number) != number) {
    sessions_->rebind_member();
  }
  if (const std::uint32_t number = slot_.abort_fault_number;
      std::exchange(abort_fault_number_, number) != number) {
    sessions_->abort_connections();
  }
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    const std::uint32_t number = get_reset_fault_number(index);
    if (std::exchange(peers_[index].reset_fault_number, number) != number &&
        is_closing_side(context_.workload.seed, number, context_.arguments.daemon_index,
                        context_.get_peer_daemon_index(index))) {
      tracker_.close_session(index);
    }
  }
}

// Decides which operations count as healthy, and records the end of the backlog for recovery_ms.
TimePoint LoadDaemon::update_recovery(TimePoint now) {
  TimePoint unhealthy_until = slot_.unhealthy_until;
  if (unhealthy_until <= now) return TimePoint::max();
  const TimePoint fault_end_time = slot_.fault_end_time;
  // The delay lets a process that was paused learn which of its connections are gone.
  if (now < fault_end_time + kRecoveryCheckPeriod) return fault_end_time + kRecoveryCheckPeriod;

  const TimePoint up_since = up_since_;
  const Duration backlog_end_time = std::max(fault_end_time, up_since) - context_.get_start_time();
  bool has_recovered = up_since > slot_.mark_up_after_time.load();
  for (std::uint32_t index = 0; index < peers_.size() && has_recovered; ++index) {
    const DaemonSlot& peer_slot = context_.get_peer_slot(index);
    if (peer_slot.is_dead || peer_slot.fault_end_time.load() > now) continue;
    has_recovered = peers_[index].connected_since.load() > slot_.reconnect_after_time.load() &&
                    !tracker_.has_backlog(index, backlog_end_time);
  }
  // The exchange fails if another fault has begun.
  if (has_recovered && slot_.unhealthy_until.compare_exchange_strong(unhealthy_until, now))
    context_.recorder->record_backlog_end(now);
  return now + kRecoveryCheckPeriod;
}

TimePoint LoadDaemon::update_samples(TimePoint now) {
  if (now < next_sample_time_) return next_sample_time_;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) tracker_.update_confirmations(index, false);
  tracker_.record_replica_waits(now);
  record_sample(now);

  const TimePoint start_time = context_.get_start_time();
  const TimePoint end_time = start_time + context_.workload.duration;
  next_sample_time_ = start_time + std::chrono::floor<std::chrono::seconds>(now - start_time) + 1s;
  if (next_sample_time_ != start_time) {
    next_sample_time_ +=
        kSampleSpread * context_.arguments.daemon_index / context_.workload.cluster.daemon_count;
  }
  if (now < end_time) next_sample_time_ = std::min(next_sample_time_, end_time);
  return next_sample_time_;
}

void LoadDaemon::record_sample(TimePoint now) {
  context_.recorder->record_sample(sessions_ != nullptr ? sessions_->get_metrics() : MessengerMetrics{}, now);
  const OperationCounts counts = tracker_.take_operation_counts();
  slot_.completed_operation_count += counts.completed;
  slot_.refused_operation_count += counts.refused;
  slot_.reset_operation_count += counts.reset;
}

TimePoint LoadDaemon::update_drain(TimePoint now) {
  const Phase phase = context_.get_phase();
  if ((phase != Phase::draining && phase != Phase::confirming) || slot_.completed_phase == phase)
    return TimePoint::max();
  lock_holder_ = {};
  bool is_complete = generator_.is_finished();
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    if (context_.get_peer_slot(index).is_dead) {
      tracker_.cancel_replica_calls(index);
      continue;
    }
    if (tracker_.has_backlog(index)) is_complete = false;
    if (phase == Phase::confirming && !tracker_.update_confirmations(index, true)) is_complete = false;
  }
  if (is_complete) slot_.completed_phase = phase;
  return now + kDrainCheckPeriod;
}

void LoadDaemon::run_lock_holder(const std::stop_token& stop_token) {
  const ApplicationSpec& application = context_.workload.application;
  Random random(context_.workload.seed, SeedDomain::lock, {context_.arguments.daemon_index});
  std::mutex mutex;
  std::condition_variable_any condition;
  const auto wait_until = [&](TimePoint time) {
    std::unique_lock wait_lock(mutex);
    condition.wait_until(wait_lock, stop_token, time, [] { return false; });
  };

  TimePoint next_time =
      Clock::now() + to_duration(to_seconds(application.lock_period) * random.draw_fraction());
  while (!peers_.empty()) {
    wait_until(next_time);
    if (stop_token.stop_requested() || context_.get_run_time() >= context_.workload.duration) return;
    const std::lock_guard lock(application_mutex_);
    tracker_.send_probe_and_abort_connection(random.draw_index(peers_.size()));
    wait_until(Clock::now() + application.lock_hold_time);
    // Periods that passed while the process was paused are skipped.
    next_time += application.lock_period * ((Clock::now() - next_time) / application.lock_period + 1);
  }
}

int run_workload_daemon(const DaemonArguments& arguments, const DaemonTransportFactory& create_transport) {
  block_signals({SIGUSR1, SIGTERM});
  // Threads inherit the value. A failure leaves the priority as it was.
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
  const Result<void> result = load_daemon_context(arguments).and_then(
      [&](const DaemonContext& context) { return LoadDaemon(context, create_transport).run(); });
  if (!result) cli::write_standard_error(fmt::format("error: {}\n", result.error().message));
  return result ? 0 : 1;
}

int run_load_daemon(int argc, char** argv, const TransportFactory& create_transport) {
  CLI::App app("A load daemon of `seqlink bench`.");
  DaemonArguments arguments;
  add_daemon_options(app, arguments);
  try {
    cli::parse_command_line(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return run_workload_daemon(arguments, [&](const DaemonContext& context, SessionHandler& handler) {
    return create_transport(context.transport_config, handler);
  });
}

}  // namespace seqlink::bench
