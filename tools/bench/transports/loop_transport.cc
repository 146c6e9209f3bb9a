#include "bench/transports/loop_transport.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "common/assert.h"

namespace seqlink::bench {
namespace {

constexpr Duration kMaxWait = std::chrono::seconds(1);

thread_local const LoopTransport* current_transport = nullptr;

}  // namespace

void LoopTransport::schedule_task(TimePoint time, std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.emplace(time, std::move(task));
  }
  if (!is_dispatch_thread()) wake_loop();
}

void LoopTransport::stop() {
  if (!thread_.joinable()) return;
  is_stopping_ = true;
  wake_loop();
  thread_.join();
}

void LoopTransport::start_loop() {
  thread_ = std::thread([this] {
    current_transport = this;
    while (!is_stopping_) poll_io(run_due_tasks());
  });
}

bool LoopTransport::is_dispatch_thread() const { return current_transport == this; }

TimePoint LoopTransport::limit_deadline(TimePoint deadline) {
  const std::lock_guard lock(mutex_);
  return tasks_.empty() ? deadline : std::min(deadline, tasks_.begin()->first);
}

std::optional<std::uint32_t> LoopTransport::find_peer_index(std::uint32_t daemon_index) const {
  const auto peer = std::ranges::lower_bound(config_.peers, daemon_index, {}, &TransportPeer::daemon_index);
  if (peer == config_.peers.end() || peer->daemon_index != daemon_index) return std::nullopt;
  return static_cast<std::uint32_t>(peer - config_.peers.begin());
}

TimePoint LoopTransport::run_due_tasks() {
  const TimePoint now = Clock::now();
  std::unique_lock lock(mutex_);
  // Bounded, so that a task that keeps scheduling itself cannot starve the I/O.
  for (std::size_t count = tasks_.size(); count > 0 && !tasks_.empty() && tasks_.begin()->first <= now;
       --count) {
    auto task = tasks_.extract(tasks_.begin());
    lock.unlock();
    task.mapped()();
    lock.lock();
  }
  return tasks_.empty() ? now + kMaxWait : std::clamp(tasks_.begin()->first, now, now + kMaxWait);
}

EpollTransport::EpollTransport(TransportConfig config, TransportHandler& handler)
    : LoopTransport(std::move(config), handler),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Edge-triggered, so the counter never has to be read.
  watch_descriptor(EPOLL_CTL_ADD, wake_event_.get(), EPOLLIN | EPOLLET, kWakeTag);
}

void EpollTransport::wake_loop() { eventfd_write(wake_event_.get(), 1); }

void EpollTransport::watch_descriptor(int operation, int descriptor, std::uint32_t events,
                                      std::uint64_t tag) {
  epoll_event event{.events = events, .data = {.u64 = tag}};
  const int status = epoll_ctl(epoll_.get(), operation, descriptor, &event);
  SEQLINK_ASSERT(status == 0, "{}", make_system_error("epoll_ctl").value().message);
}

std::span<const epoll_event> EpollTransport::wait_for_events(TimePoint deadline) {
  const TimePoint now = Clock::now();
  const std::int64_t wait_ns = std::chrono::nanoseconds(std::max(deadline, now) - now).count();
  const timespec timeout{wait_ns / 1'000'000'000, wait_ns % 1'000'000'000};
  const int count =
      epoll_pwait2(epoll_.get(), events_.data(), static_cast<int>(events_.size()), &timeout, nullptr);
  return std::span(events_).first(std::max(count, 0));
}

}  // namespace seqlink::bench
