#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <optional>

#include "cli/stop_signal.h"
#include "common/result.h"
#include "pipe/pipe.h"

namespace seqlink::pipe {
namespace {

using cli::StopSignal;

constexpr Duration kStopPollInterval = std::chrono::milliseconds(100);

class Sender {
 public:
  Sender(Session session, const StopSignal& stop) : session_(std::move(session)), stop_(stop) {}

  // Returns once the receiver has confirmed the end message.
  Result<void> send_input() {
    // The receiver takes the sender of the first chunk, and reports only that session's reset.
    SEQLINK_RETURN_IF_ERROR(send_chunk(ChunkKind::data, {}));
    for (bool is_end = false; !is_end;) {
      const Result<Payload> chunk = read_chunk();
      if (!chunk && chunk.error().code != ErrorCode::shutting_down) {
        // The receiver then has the input so far, and learns of the failure by the reset.
        std::ignore = retry_until_stopped([&] { return session_.flush(kStopPollInterval); });
      }
      SEQLINK_RETURN_IF_ERROR(chunk);
      is_end = chunk->empty();
      SEQLINK_RETURN_IF_ERROR(send_chunk(is_end ? ChunkKind::end : ChunkKind::data, *chunk));
    }
    return retry_until_stopped([&] { return session_.flush(kStopPollInterval); });
  }

  [[nodiscard]] std::uint64_t get_accepted_bytes() const { return accepted_bytes_; }

 private:
  Result<void> send_chunk(ChunkKind kind, const Payload& payload) {
    const Message message{payload, MessageHeader::copy_from(ChunkHeader{.kind = kind})};
    SEQLINK_RETURN_IF_ERROR(
        retry_until_stopped([&] { return session_.send_wait(message, kStopPollInterval); }));
    accepted_bytes_ += payload.size();
    return {};
  }

  // Returns the available input without waiting for a full chunk, or an empty payload at the end.
  Result<Payload> read_chunk() {
    ssize_t size = -1;
    while (size < 0) {
      if (!stop_.wait_until_readable(STDIN_FILENO)) return cli::make_stop_error();
      size = read(STDIN_FILENO, buffer_.get_bytes().data(), kChunkBytes);
      if (size < 0 && errno != EINTR && errno != EAGAIN) return make_system_error("read standard input");
    }
    const auto bytes = buffer_.get_bytes().first(static_cast<std::size_t>(size));
    // A slice would keep the whole buffer alive, beyond what the queue limit counts.
    if (bytes.size() < kChunkBytes) return Payload::copy_from(bytes);
    return std::exchange(buffer_, PayloadBuffer(kChunkBytes)).to_payload();
  }

  Result<void> retry_until_stopped(const auto& operation) const {
    for (;;) {
      const auto result = operation();
      if (result) return {};
      if (result.error() != ErrorCode::timed_out) {
        return make_error(result.error(), std::string(to_string(result.error())));
      }
      SEQLINK_RETURN_IF_ERROR(stop_.check_not_stopped());
    }
  }

  Session session_;
  const StopSignal& stop_;
  PayloadBuffer buffer_{kChunkBytes};
  std::uint64_t accepted_bytes_ = 0;
};

std::string describe_progress(std::uint64_t accepted_bytes, const ResetNotice& notice) {
  std::uint64_t confirmed_bytes = accepted_bytes;
  std::uint64_t uncertain_bytes = 0;
  for (const UnconfirmedMessage& unconfirmed : notice.channels[0].unconfirmed) {
    confirmed_bytes -= unconfirmed.message.payload.size();
    if (unconfirmed.state == DeliveryState::maybe_delivered)
      uncertain_bytes += unconfirmed.message.payload.size();
  }
  return fmt::format("{} bytes confirmed, {} more may have been delivered", confirmed_bytes, uncertain_bytes);
}

}  // namespace

Result<void> send_stream(MessengerConfig config, const std::string& peer_name) {
  const Result<StopSignal> stop = StopSignal::create();
  SEQLINK_RETURN_IF_ERROR(stop);
  // If standard input is a pipe, fewer and larger reads. A failure only leaves the default size.
  fcntl(STDIN_FILENO, F_SETPIPE_SZ, static_cast<int>(4 * kChunkBytes));

  std::optional<ResetNotice> notice;  // Read only after shutdown has joined the dispatch thread.
  const auto messenger =
      Messenger::create(std::move(config), {.on_reset = [&](const Session&, ResetNotice& reset) {
                          if (!notice) notice = std::move(reset);
                          stop->request_stop();
                        }});
  SEQLINK_RETURN_IF_ERROR(messenger);
  const Result<Session> session = (*messenger)->open_session(peer_name);
  SEQLINK_RETURN_IF_ERROR(session);

  Sender sender(*session, *stop);
  Result<void> result = sender.send_input();
  const std::string connection_error = session->get_status().last_connection_error;
  (*messenger)->shutdown();
  if (result) return {};

  Error error = result.error();
  if (notice.value().reason != ResetReason::shutdown) {
    error = {ErrorCode::session_reset,
             fmt::format("session with {} reset ({})", peer_name, to_string(notice->reason))};
  }
  error.message += ": " + describe_progress(sender.get_accepted_bytes(), *notice);
  if (!connection_error.empty()) error.message += "; last connection error: " + connection_error;
  return tl::make_unexpected(std::move(error));
}

}  // namespace seqlink::pipe
