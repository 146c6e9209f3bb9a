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
  timed_out,          // The timeout expired and the operation had no effect.
  called_in_handler,  // A call that would wait was made on a dispatch thread.
  invalid_argument,
  not_found,
  already_exists,
  permission_denied,
  unavailable,      // The service cannot take the request now, which had no effect.
  outcome_unknown,  // A write may or may not have been applied.
  io_error,
  corrupt_data,
  protocol_error,
};

[[nodiscard]] std::string_view to_string(ErrorCode code);

struct Error {
  ErrorCode code;
  std::string message;  // Names the operation, the parameter and its value.
};

template <typename T>
using Result = tl::expected<T, Error>;

[[nodiscard]] inline tl::unexpected<Error> make_error(ErrorCode code, std::string message) {
  return tl::unexpected<Error>(Error{code, std::move(message)});
}

}  // namespace seqlink
