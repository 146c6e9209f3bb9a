#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <optional>

#include "cli/standard_streams.h"
#include "cli/stop_signal.h"
#include "common/log.h"
#include "common/result.h"
#include "pipe/pipe.h"

namespace seqlink::pipe {
namespace {

using cli::StopSignal;

void set_alarm_mask(int operation) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  pthread_sigmask(operation, &signals, nullptr);
}

// Interrupts a blocked write every 100 ms, in the thread that has unblocked SIGALRM. O_NONBLOCK would also
// change the output for the other processes that share it.
Result<void> start_write_alarm() {
  set_alarm_mask(SIG_BLOCK);
  struct sigaction action{};
  action.sa_handler = [](int) {};
  constexpr timeval kInterval{.tv_usec = 100'000};
  constexpr itimerval kTimer{kInterval, kInterval};
  if (sigaction(SIGALRM, &action, nullptr) != 0 || setitimer(ITIMER_REAL, &kTimer, nullptr) != 0)
    return make_system_error("start the timer for standard output");
  return {};
}

// Owned by the single dispatch thread until the messenger has shut down.
class Receiver {
 public:
  Receiver(std::string sender_name, const StopSignal& stop)
      : sender_name_(std::move(sender_name)), stop_(stop) {}

  void handle_message(Delivery& delivery) {
    ChunkHeader header;
    const bool is_chunk = delivery.message.header.copy_to(header) &&
                          header.version == ChunkHeader::kVersion &&
                          (header.kind == ChunkKind::data || header.kind == ChunkKind::end);
    const std::string& peer_name = delivery.session.get_peer_name();
    const bool is_allowed = sender_name_.empty() || get_certificate_name(peer_name) == sender_name_;
    if (!session_ && is_allowed && is_chunk) {
      session_ = delivery.session;
      cli::write_standard_error(fmt::format("receiving from {}\n", get_certificate_name(peer_name)));
    }
    if (delivery.session != session_) {
      SEQLINK_LOG(warning, "refused {}: {}", peer_name,
                  !is_allowed ? "not the name given by --from"
                  : !is_chunk ? "its message is not a pipe chunk of version 1"
                              : "another sender came first");
      return refuse_message(delivery);
    }

    if (!error_ && (!is_chunk || is_complete_)) error_ = {ErrorCode::protocol_error, "invalid pipe chunk"};
    if (error_) return refuse_message(delivery);
    set_alarm_mask(SIG_UNBLOCK);
    const bool is_written = write_output(delivery.message.payload.get_text());
    set_alarm_mask(SIG_BLOCK);
    if (!is_written) return refuse_message(delivery);
    is_complete_ = header.kind == ChunkKind::end;
  }

  // After the end message, the sender closes the session once it has the confirmation. Exiting before that
  // could lose the confirmation with a connection, and make a complete transfer look failed.
  void handle_reset(const Session& session, const ResetNotice& notice) {
    if (session != session_) return;
    if (!error_ && notice.reason != ResetReason::shutdown) {
      error_ = {ErrorCode::session_reset,
                fmt::format("session with {} reset ({})", session.get_peer_name(), to_string(notice.reason))};
    }
    stop_.request_stop();
  }

  // Safe from any thread.
  void cancel_writes() { is_cancelled_ = true; }

  [[nodiscard]] Result<void> get_result() const {
    if (is_complete_) return {};
    const Error error = error_.value_or(cli::make_stop_error().value());
    return make_error(error.code, fmt::format("{}: the output is incomplete, {} bytes written", error.message,
                                              written_bytes_));
  }

 private:
  // Neither this message nor a later one of its session is confirmed or dispatched.
  static void refuse_message(Delivery& delivery) {
    const DeferredConfirmation confirmation = delivery.defer_confirmation();
    delivery.session.close();
  }

  // Returns false after an error, a reset or cancel_writes.
  bool write_output(std::string_view bytes) {
    while (!bytes.empty()) {
      const ssize_t size = write(STDOUT_FILENO, bytes.data(), bytes.size());
      if (size >= 0) {
        bytes.remove_prefix(static_cast<std::size_t>(size));
        written_bytes_ += static_cast<std::size_t>(size);
      } else if (errno == EAGAIN) {
        pollfd entry{STDOUT_FILENO, POLLOUT};
        poll(&entry, 1, -1);
      } else if (errno != EINTR) {
        error_ = make_system_error("write standard output").value();
        return false;
      }
      if (bytes.empty()) break;
      if (is_cancelled_) error_ = cli::make_stop_error().value();
      if (is_cancelled_ || session_.is_reset()) return false;
    }
    return true;
  }

  std::string sender_name_;
  const StopSignal& stop_;
  Session session_;
  std::uint64_t written_bytes_ = 0;
  bool is_complete_ = false;
  std::optional<Error> error_;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace

Result<void> receive_stream(MessengerConfig config, const std::string& sender_name) {
  const Result<StopSignal> stop = StopSignal::create();
  SEQLINK_RETURN_IF_ERROR(stop);
  SEQLINK_RETURN_IF_ERROR(start_write_alarm());
  std::signal(SIGPIPE, SIG_IGN);
  // If standard output is a pipe, fewer context switches. A failure only leaves the default size.
  fcntl(STDOUT_FILENO, F_SETPIPE_SZ, 1 << 20);

  Receiver receiver(sender_name, *stop);
  const auto messenger = Messenger::create(
      std::move(config), {.on_message = [&](Delivery& delivery) { receiver.handle_message(delivery); },
                          .on_reset = [&](const Session& session,
                                          ResetNotice& notice) { receiver.handle_reset(session, notice); }});
  SEQLINK_RETURN_IF_ERROR(messenger);
  cli::write_standard_error(fmt::format("listening on {}\n", to_string((*messenger)->get_listen_address())));

  stop->wait_for_stop();
  receiver.cancel_writes();
  (*messenger)->shutdown();
  return receiver.get_result();
}

}  // namespace seqlink::pipe
