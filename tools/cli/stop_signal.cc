#include "cli/stop_signal.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "common/deadline.h"

namespace seqlink::cli {
namespace {

constinit std::atomic<TimePoint> termination_start_time = TimePoint::max();

void handle_repeated_signal(int signal_number) {
  if (Clock::now() < termination_start_time.load()) return;
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  // A signalfd also receives a blocked signal that is ignored, as SIGHUP is under nohup.
  struct sigaction hangup_action{};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  return signals;
}

void allow_termination_after(Duration delay) {
  if (termination_start_time.load() != TimePoint::max()) return;
  termination_start_time = make_deadline(delay);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(signal_number, handle_repeated_signal) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
  const sigset_t signals = get_stop_signals();
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace

Result<StopSignal> StopSignal::create(Duration repeat_delay) {
  const sigset_t signals = get_stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  StopSignal stop;
  stop.repeat_delay_ = repeat_delay;
  stop.signal_descriptor_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  stop.event_descriptor_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
  if (!stop.signal_descriptor_ || !stop.event_descriptor_)
    return make_system_error("create signalfd and eventfd");
  return stop;
}

void StopSignal::request_stop() const { eventfd_write(event_descriptor_.get(), 1); }

Result<void> StopSignal::check_not_stopped(std::chrono::milliseconds timeout) const {
  if (poll_for_stop(-1, static_cast<int>(timeout.count()))) return make_stop_error();
  return {};
}

bool StopSignal::poll_for_stop(int descriptor, int timeout_ms) const {
  std::array<pollfd, 3> entries{
      {{signal_descriptor_.get(), POLLIN}, {event_descriptor_.get(), POLLIN}, {descriptor, POLLIN}}};
  TEMP_FAILURE_RETRY(poll(entries.data(), entries.size(), timeout_ms));
  if (entries[0].revents == 0 && entries[1].revents == 0) return false;

  signalfd_siginfo signal_info{};
  if (read(signal_descriptor_.get(), &signal_info, sizeof(signal_info)) > 0) request_stop();
  allow_termination_after(repeat_delay_);
  return true;
}

}  // namespace seqlink::cli
