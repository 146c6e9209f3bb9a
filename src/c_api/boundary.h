// What every function of the C API shares: the checks of its arguments, its status and its error message.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <exception>
#include <optional>
#include <span>
#include <stdexcept>
#include <vector>

#include "common/thread_local_guard.h"
#include "seqlink/seqlink.h"
#include "seqlink/types.h"

namespace seqlink::c_api {

// Set on the application's threads around all code that can run a callback.
inline constinit thread_local bool is_dispatching = false;
// Set permanently once a thread has attached a loop or closed a context, and so can run a shard.
inline constinit thread_local bool is_application_thread = false;

inline const ThreadLocalGuard thread_local_guard;

// For a function that has no status, and can use a thread_local variable. It must not wait for memory,
// because it may free some.
inline void prepare_thread() { std::ignore = thread_local_guard.try_prepare_thread(); }

// Ends a function of the C API with `error`. Only run_function catches it.
[[noreturn]] void throw_error(Error error);

template <typename... Arguments>
[[noreturn]] void throw_invalid_argument(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw_error({ErrorCode::invalid_argument, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

template <typename T>
T take_or_throw(Result<T> result) {
  if (!result) throw_error(std::move(result.error()));
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// These three set this thread's error message. The first does not allocate.
seqlink_status record_error(const char* function_name, ErrorCode code);
seqlink_status record_error(const char* function_name, const Error& error);
seqlink_status record_current_exception(const char* function_name);

template <typename T, typename E>
seqlink_status record_result(const char* function_name, const Expected<T, E>& result) {
  return result ? SEQLINK_OK : record_error(function_name, result.error());
}

// Runs the body of a function of the C API, which returns void or an Expected.
template <typename Body>
seqlink_status run_function(const char* function_name, const Body& body) noexcept {
  if (!thread_local_guard.try_prepare_thread()) return SEQLINK_RESOURCE_EXHAUSTED;
  try {
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
      return SEQLINK_OK;
    } else {
      return record_result(function_name, body());
    }
  } catch (const std::exception&) {
    return record_current_exception(function_name);
  }
}

[[nodiscard]] seqlink_status to_status(ErrorCode code);
[[nodiscard]] std::optional<ErrorCode> find_error_code(seqlink_status status);

// The functions below throw, and `name` is that of the argument.

template <typename T>
T& require_pointer(T* pointer, const char* name) {
  if (pointer == nullptr) [[unlikely]]
    throw_invalid_argument("{} is NULL", name);
  return *pointer;
}

[[nodiscard]] inline std::span<const std::byte> read_bytes(seqlink_bytes bytes, const char* name,
                                                           std::size_t max_bytes) {
  if (bytes.data == nullptr && bytes.size > 0) [[unlikely]]
    throw_invalid_argument("{} has NULL data and size {}", name, bytes.size);
  if (bytes.size > max_bytes) [[unlikely]]
    throw_invalid_argument("{} has {} bytes, expected at most {}", name, bytes.size, max_bytes);
  return {static_cast<const std::byte*>(bytes.data), bytes.size};
}

// The limit applies before the copy, because the library's allocations wait for memory instead of failing.
[[nodiscard]] std::string copy_bytes(seqlink_bytes bytes, const char* name, std::size_t max_bytes);

// Copies the first `known_size` bytes of an input struct, and refuses it if a later byte is not zero.
void copy_struct(void* destination, std::size_t known_size, const void* source, const char* name);

// Reads an input struct that the caller may have compiled with another release's header. Once T has grown,
// the size of its first release must be accepted as well.
template <typename T>
[[nodiscard]] T read_struct(const T* source, const char* name) {
  if (require_pointer(source, name).struct_size == sizeof(T)) [[likely]]
    return *source;
  T result;
  copy_struct(&result, sizeof(T), source, name);
  return result;
}

// The caller's struct_size is the distance between the elements.
template <typename T>
[[nodiscard]] std::vector<T> read_struct_array(const T* first, std::size_t count, const char* name,
                                               std::size_t max_count) {
  if (count > max_count)
    throw_invalid_argument("{} has {} elements, expected at most {}", name, count, max_count);
  std::vector<T> elements;
  if (count == 0) return elements;
  const std::size_t stride = require_pointer(first, name).struct_size;
  for (std::size_t index = 0; index < count; ++index) {
    const auto* element =
        reinterpret_cast<const T*>(reinterpret_cast<const std::byte*>(first) + index * stride);
    if (element->struct_size != stride) {
      throw_invalid_argument("{0}[{1}].struct_size is {2}, but {0}[0].struct_size is {3}", name, index,
                             element->struct_size, stride);
    }
    elements.push_back(read_struct(element, name));
  }
  return elements;
}

[[nodiscard]] constexpr Duration to_duration(std::uint64_t duration_ms) {
  constexpr std::uint64_t kMaxDurationMs = Duration::max() / std::chrono::milliseconds(1);
  return duration_ms > kMaxDurationMs ? Duration::max() : std::chrono::milliseconds(duration_ms);
}

[[nodiscard]] inline seqlink_bytes view_bytes(const auto& bytes) { return {bytes.data(), bytes.size()}; }

// The array of pointers by which an output struct lists `elements`.
template <typename Base, typename Elements>
[[nodiscard]] std::vector<const Base*> list_pointers(const Elements& elements) {
  std::vector<const Base*> pointers;
  pointers.reserve(elements.size());
  for (const Base& element : elements) pointers.push_back(&element);
  return pointers;
}

}  // namespace seqlink::c_api
