#include "c_api/boundary.h"

namespace seqlink::c_api {
namespace {

class FunctionError : public std::exception {
 public:
  explicit FunctionError(Error cause) : error(std::move(cause)) {}

  Error error;
};

// It has no destructor, so a function that runs while its thread exits may use it.
struct LastError {
  const char* function_name = nullptr;  // Null once `message` is set.
  ErrorCode code{};
  std::array<char, 1024> message{};
};
constinit thread_local LastError last_error;

void set_error_message(const char* function_name, std::string_view text) {
  auto& message = last_error.message;
  *fmt::format_to_n(message.data(), message.size() - 1, "{}: {}", function_name, text).out = '\0';
  last_error.function_name = nullptr;
}

}  // namespace

// A status is part of the ABI, and so must not follow the order of ErrorCode.
seqlink_status to_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::would_block:
      return SEQLINK_WOULD_BLOCK;
    case ErrorCode::session_reset:
      return SEQLINK_SESSION_RESET;
    case ErrorCode::message_too_large:
      return SEQLINK_MESSAGE_TOO_LARGE;
    case ErrorCode::shutting_down:
      return SEQLINK_SHUTTING_DOWN;
    case ErrorCode::timed_out:
      return SEQLINK_TIMED_OUT;
    case ErrorCode::called_in_handler:
      return SEQLINK_CALLED_IN_HANDLER;
    case ErrorCode::invalid_argument:
      return SEQLINK_INVALID_ARGUMENT;
    case ErrorCode::not_found:
      return SEQLINK_NOT_FOUND;
    case ErrorCode::already_exists:
      return SEQLINK_ALREADY_EXISTS;
    case ErrorCode::permission_denied:
      return SEQLINK_PERMISSION_DENIED;
    case ErrorCode::unavailable:
      return SEQLINK_UNAVAILABLE;
    case ErrorCode::outcome_unknown:
      return SEQLINK_OUTCOME_UNKNOWN;
    case ErrorCode::io_error:
      return SEQLINK_IO_ERROR;
    case ErrorCode::corrupt_data:
      return SEQLINK_CORRUPT_DATA;
    case ErrorCode::protocol_error:
      return SEQLINK_PROTOCOL_ERROR;
    case ErrorCode::connection_refused:
      return SEQLINK_CONNECTION_REFUSED;
    case ErrorCode::resource_exhausted:
      return SEQLINK_RESOURCE_EXHAUSTED;
    case ErrorCode::used_after_fork:
      return SEQLINK_USED_AFTER_FORK;
    case ErrorCode::cancelled:
      return SEQLINK_CANCELLED;
    case ErrorCode::fenced:
      return SEQLINK_FENCED;
    case ErrorCode::stale_map_epoch:
      return SEQLINK_STALE_MAP_EPOCH;
  }
  return SEQLINK_OK;
}

void throw_error(Error error) { throw FunctionError(std::move(error)); }

seqlink_status record_error(const char* function_name, ErrorCode code) {
  last_error.function_name = function_name;
  last_error.code = code;
  return to_status(code);
}

seqlink_status record_error(const char* function_name, const Error& error) {
  set_error_message(function_name, error.message);
  return to_status(error.code);
}

seqlink_status record_current_exception(const char* function_name) {
  try {
    throw;
  } catch (const FunctionError& exception) {
    return record_error(function_name, exception.error);
  } catch (const std::exception& exception) {
    // The library throws only if it cannot allocate a payload.
    set_error_message(function_name, exception.what());
    return SEQLINK_RESOURCE_EXHAUSTED;
  }
}

std::optional<ErrorCode> find_error_code(seqlink_status status) {
  for (int number = 0; number <= static_cast<int>(kLastErrorCode); ++number) {
    if (const auto code = static_cast<ErrorCode>(number); to_status(code) == status) return code;
  }
  return std::nullopt;
}

std::string copy_bytes(seqlink_bytes bytes, const char* name, std::size_t max_bytes) {
  const std::span<const std::byte> source = read_bytes(bytes, name, max_bytes);
  return std::string(std::string_view(reinterpret_cast<const char*>(source.data()), source.size()));
}

void copy_struct(void* destination, std::size_t known_size, const void* source, const char* name) {
  constexpr std::size_t kMaxStructBytes = 4096;
  const std::size_t size = *static_cast<const std::size_t*>(source);
  if (size < known_size || size > kMaxStructBytes || size % alignof(std::size_t) != 0)
    throw_invalid_argument("{}.struct_size is {}, expected the struct's sizeof ({})", name, size, known_size);
  const std::span bytes(static_cast<const std::byte*>(source), size);
  if (std::ranges::any_of(bytes.subspan(known_size), [](std::byte byte) { return byte != std::byte{0}; })) {
    throw_invalid_argument("{} sets a member beyond its first {} bytes, which release {} does not have", name,
                           known_size, seqlink_get_version());
  }
  std::memcpy(destination, source, known_size);
}

}  // namespace seqlink::c_api

using namespace seqlink::c_api;

const char* seqlink_get_status_name(seqlink_status status) {
  if (status == SEQLINK_OK) return "ok";
  const std::optional<seqlink::ErrorCode> code = find_error_code(status);
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it views a string literal.
  return code ? to_string(*code).data() : "unknown";
}

const char* seqlink_get_error_message() {
  if (!thread_local_guard.try_prepare_thread()) return "no memory for the thread's thread-local storage";
  if (last_error.function_name != nullptr)
    set_error_message(last_error.function_name, to_string(last_error.code));
  return last_error.message.data();
}

seqlink_bytes seqlink_view_string(const char* text) {
  return {text, text == nullptr ? 0 : std::strlen(text)};
}
