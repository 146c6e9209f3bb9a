// Error values. No seqlink function throws for an operating error.
#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace seqlink {

enum class ErrorCode {
  would_block,        // A send queue is full. Retry after on_writable.
  session_reset,      // The handle's session has ended. Open a new handle.
  message_too_large,  // The payload exceeds Messenger::get_max_message_bytes().
  shutting_down,      // The messenger has shut down.
  timed_out,          // The timeout expired. A call, or what flush waited for, may still take effect.
  called_in_handler,  // A call that would wait was made on a dispatch thread.
  invalid_argument,
  not_found,
  already_exists,
  permission_denied,
  unavailable,      // The service cannot take the request now, which had no effect.
  outcome_unknown,  // A write or a call may or may not take effect.
  io_error,
  corrupt_data,
  protocol_error,
  connection_refused,  // Nothing listens at the dialed address.
  resource_exhausted,  // A limit on memory, threads or descriptors was reached. The operation had no effect.
  used_after_fork,     // The object belongs to the parent process. A child creates its own.
  cancelled,           // CallHandle::cancel, or the reset of the session for which a deferred call was made.
  fenced,              // This client is on the blocklist. A call that was already sent may have taken effect.
  stale_map_epoch,     // For DeliveryContext::reject: the request was made for an outdated map.
};

inline constexpr ErrorCode kLastErrorCode = ErrorCode::stale_map_epoch;

[[nodiscard]] std::string_view to_string(ErrorCode code);

struct Error {
  ErrorCode code;
  std::string message;  // Names the operation, the parameter and its value.
};

// tl::expected, with value() also for T = void. value() throws tl::bad_expected_access<E> on an error.
template <typename T, typename E>
class Expected : public tl::expected<T, E> {
 public:
  using tl::expected<T, E>::expected;
  Expected() = default;
  Expected(tl::expected<T, E> other) : tl::expected<T, E>(std::move(other)) {}
};

template <typename E>
class Expected<void, E> : public tl::expected<void, E> {
 public:
  using tl::expected<void, E>::expected;
  Expected() = default;
  Expected(tl::expected<void, E> other) : tl::expected<void, E>(std::move(other)) {}

  void value() const {
    static_cast<void>(this->map([] { return true; }).value());
  }
};

template <typename T>
using Result = Expected<T, Error>;

[[nodiscard]] inline tl::unexpected<Error> make_error(ErrorCode code, std::string message) {
  return tl::unexpected<Error>(Error{code, std::move(message)});
}

}  // namespace seqlink

// Lets the function that is passed to and_then or or_else return an Expected.
template <typename T, typename E>
struct tl::detail::is_expected_impl<seqlink::Expected<T, E>> : std::true_type {};
