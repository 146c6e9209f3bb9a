// The public ApplicationLoop, and its driver.
#include "seqlink/application_loop.h"

#include "common/result.h"
#include "messenger/application_driver.h"
#include "messenger/runtime.h"

namespace seqlink {
namespace {

thread_local int attached_loop_count = 0;

}  // namespace

namespace detail {

bool is_waiting_forbidden() { return Shard::get_current() != nullptr || attached_loop_count > 0; }

bool ApplicationDriver::try_attach_thread() {
  const MutexLock lock(mutex_);
  if (attached_thread_) return false;
  attached_thread_ = std::this_thread::get_id();
  delay_reader_.emplace();
  shortage_detector_ = {};
  shard_.get_poller().wake_waiter();
  return true;
}

void ApplicationDriver::detach_thread() {
  const MutexLock lock(mutex_);
  SEQLINK_ASSERT(attached_thread_ == std::this_thread::get_id(),
                 "an ApplicationLoop must be destroyed by its thread");
  attached_thread_.reset();
  condition_.notify_all();
}

bool ApplicationDriver::run_round() noexcept {
  if (!shard_.is_stopping()) {
    const Shard::DispatchScope dispatch_scope(shard_);
    shard_.read_input(TimePoint::min());
    const TimePoint now = Clock::now();
    if (shortage_detector_.poll_shortage(now, [this] { return delay_reader_->read_delay(); }))
      shard_.record_cpu_shortage(now);
    shard_.dispatch_events(now, nullptr);
    shard_.get_poller().wake_waiter_at(shard_.begin_wait());
    shard_.get_probe_timers().detach_polling_thread();
  }
  if (!shard_.is_stopping()) return true;
  finish_shard();
  return false;
}

bool ApplicationDriver::may_finish_shard() const {
  return state_ == State::running && (!attached_thread_ || attached_thread_ == std::this_thread::get_id());
}

void ApplicationDriver::try_finish_shard() noexcept {
  {
    const MutexLock lock(mutex_);
    if (!may_finish_shard()) return;
    state_ = State::finishing;
  }
  {
    const Shard::DispatchScope dispatch_scope(shard_);
    shard_.finish_sessions();
  }
  shutdown_.closing_connections.take_connections(shard_.get_closing_connections());
  if (--shutdown_.unfinished_shard_count == 0) shutdown_.closing_connections.finish_connections();
  shard_.mark_finished();
  const MutexLock lock(mutex_);
  state_ = State::finished;
  condition_.notify_all();
}

void ApplicationDriver::finish_shard() noexcept {
  while (true) {
    try_finish_shard();
    const MutexLock lock(mutex_);
    if (state_ == State::finished) return;
    if (!may_finish_shard()) mutex_.wait_until(condition_, TimePoint::max());
  }
}

}  // namespace detail

Result<std::unique_ptr<ApplicationLoop>> ApplicationLoop::attach_thread(Messenger& messenger,
                                                                        std::size_t shard_index) {
  detail::Runtime& runtime = *messenger.runtime_;
  SEQLINK_RETURN_IF_ERROR(runtime.get_fork_detector().check_process("attach_thread"));
  const MessengerConfig& config = runtime.get_config();
  if (!config.application_loops)
    return make_error(ErrorCode::invalid_argument, "attach_thread: application_loops is not set");
  if (shard_index >= config.dispatch_threads) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("attach_thread: shard_index {} is not below dispatch_threads {}",
                                  shard_index, config.dispatch_threads));
  }
  detail::ApplicationDriver& driver = runtime.get_application_driver(shard_index);
  if (!driver.try_attach_thread()) {
    return make_error(ErrorCode::already_exists,
                      fmt::format("attach_thread: shard {} already has an ApplicationLoop", shard_index));
  }
  return std::unique_ptr<ApplicationLoop>(new ApplicationLoop(messenger.runtime_, driver));
}

ApplicationLoop::ApplicationLoop(std::shared_ptr<detail::Runtime> runtime, detail::ApplicationDriver& driver)
    : runtime_(std::move(runtime)), driver_(driver) {
  ++attached_loop_count;
}

ApplicationLoop::~ApplicationLoop() {
  --attached_loop_count;
  runtime_->get_fork_detector().is_in_child() ? leak_object(std::move(runtime_)) : driver_.detach_thread();
}

int ApplicationLoop::get_descriptor() const { return driver_.get_descriptor(); }

Expected<void, ErrorCode> ApplicationLoop::process_events() {
  if (runtime_->get_fork_detector().is_in_child()) return tl::unexpected(ErrorCode::used_after_fork);
  if (detail::Shard::get_current() != nullptr) return tl::unexpected(ErrorCode::called_in_handler);
  if (!driver_.run_round()) return tl::unexpected(ErrorCode::shutting_down);
  return {};
}

}  // namespace seqlink
