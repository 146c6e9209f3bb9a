// What every binding needs: exceptions, the GIL, timeouts and bytes.
//
// No library thread ever runs Python code or takes the GIL, so no shutdown can deadlock on it. Every function
// here must be called with the GIL held.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <type_traits>

#include "seqlink/message.h"

namespace seqlink::python {

namespace py = pybind11;

void bind_errors(py::module_& module);
void bind_credentials(py::module_& module);
void bind_session(py::module_& module);
void bind_messenger(py::module_& module);
void bind_monitor_client(py::module_& module);

[[noreturn]] void raise_error(const Error& error);
[[noreturn]] void raise_peer_stuck_error(const Error& error);
[[noreturn]] void raise_rejected_error(const Error& error);
[[noreturn]] void raise_unconfirmed_messages_error(const std::string& message, const py::object& notices);

// Throws what a pending signal's handler raises, such as KeyboardInterrupt.
inline void run_signal_handlers() {
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

template <typename T>
py::capsule make_capsule(T value) {
  return {new T(std::move(value)), [](void* pointer) { delete static_cast<T*>(pointer); }};
}

// Precondition: `capsule` is from make_capsule<T>.
template <typename T>
const T& get_capsule_value(const py::capsule& capsule) {
  return *capsule.get_pointer<T>();
}

// Loads a module of this package without its import lock, which a fork by another thread would leave locked
// in the child. For the same reason, that module may import only modules that are already loaded.
// Concurrent first calls each execute the module and return one of the copies, so copies must not interact.
[[nodiscard]] py::object load_submodule(const char* qualified_name);

// Calls a coroutine function of seqlink/_asyncio.py.
py::object create_coroutine(const char* function_name, const auto&... arguments) {
  return load_submodule("seqlink._asyncio").attr(function_name)(arguments...);
}

template <typename T>
T get_value_or_raise(Result<T> result) {
  if (!result) raise_error(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Replaces py::gil_scoped_release, which aborts the process if a daemon thread returns from a blocking call
// while the interpreter exits.
class GilRelease {
 public:
  GilRelease() : thread_state_(PyEval_SaveThread()) {}
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease();

 private:
  PyThreadState* thread_state_;
};

auto call_without_gil(const auto& operation) {
  const GilRelease release;
  return operation();
}

// Raises ValueError unless `channel` is from 0 to kChannelCount - 1.
[[nodiscard]] Channel convert_channel(int channel);

// Raises ValueError unless `seconds` is a number from 0 up. Longer than 30 years counts as 30 years.
[[nodiscard]] Duration convert_seconds(const char* parameter_name, double seconds);

// Calls wait_for_progress(timeout) without the GIL, then is_finished() with it, until that returns true. Runs
// signal handlers between rounds, so that Ctrl-C works. Returns false once timeout_seconds have passed.
bool retry_until_timeout(std::optional<double> timeout_seconds, const auto& wait_for_progress,
                         const auto& is_finished) {
  constexpr Duration kSignalCheckInterval = std::chrono::milliseconds(100);
  const TimePoint deadline =
      timeout_seconds ? Clock::now() + convert_seconds("timeout", *timeout_seconds) : TimePoint::max();
  do {
    const Duration timeout = std::clamp(deadline - Clock::now(), Duration::zero(), kSignalCheckInterval);
    call_without_gil([&] { wait_for_progress(timeout); });
    if (is_finished()) return true;
    run_signal_handlers();
  } while (Clock::now() < deadline);
  return false;
}

// The same for try_operation(timeout), which runs without the GIL and returns whether it has finished.
bool retry_until_timeout(std::optional<double> timeout_seconds, const auto& try_operation) {
  bool is_finished = false;
  return retry_until_timeout(
      timeout_seconds, [&](Duration timeout) { is_finished = try_operation(timeout); },
      [&] { return is_finished; });
}

// The bytes of a contiguous bytes-like object, which cannot be resized meanwhile.
class BufferView {
 public:
  explicit BufferView(py::handle object) {
    if (PyObject_GetBuffer(object.ptr(), &view_, PyBUF_SIMPLE) != 0) throw py::error_already_set();
  }
  BufferView(const BufferView&) = delete;
  BufferView& operator=(const BufferView&) = delete;
  ~BufferView() { PyBuffer_Release(&view_); }

  [[nodiscard]] std::span<const std::byte> get_bytes() const {
    return {static_cast<const std::byte*>(view_.buf), static_cast<std::size_t>(view_.len)};
  }

 private:
  Py_buffer view_{};
};

[[nodiscard]] inline py::bytes make_bytes(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Adds a __repr__ that lists the properties of `python_class`, with long values shortened.
void add_representation(const py::object& python_class);

// Makes the method `name` store its result in the caller before a pending signal's handler runs. CPython runs
// handlers right after a call of a C function, where an exception discards the result, but neither after an
// unpacking nor after the return of a Python function. `parameters` and `arguments` are Python source text.
void protect_result_from_signals(const py::object& python_class, const char* name,
                                 std::string_view parameters, std::string_view arguments);

// Adds a property that converts get_value(self) only once, so that `page.entries[index]` takes constant time.
// The class needs py::dynamic_attr.
template <typename Class>
void add_cached_property(Class& python_class, const char* name, auto get_value) {
  python_class.def_property_readonly(name, [name, get_value](py::handle self) -> py::object {
    const py::dict values = self.attr("__dict__");
    if (!values.contains(name)) {
      auto value = std::invoke(get_value, self.cast<const typename Class::type&>());
      values[name] = std::move(value);
    }
    return values[name];
  });
}

// The same for the bytes that get_bytes(self) returns. A small copy is cheaper than the cache. A large one is
// kept from the second access, so that a program that reads each payload once holds no second copy of it.
template <typename Class>
void add_bytes_property(Class& python_class, const char* name, auto get_bytes) {
  python_class.def_property_readonly(name, [name, get_bytes](const typename Class::type& self) -> py::object {
    constexpr std::size_t kMaxUncachedBytes = 4096;
    const std::string_view bytes = std::invoke(get_bytes, self);
    const auto copy_bytes = [&] { return py::bytes(bytes.data(), bytes.size()); };
    if (bytes.size() <= kMaxUncachedBytes) return copy_bytes();
    const py::dict values = py::cast(&self, py::return_value_policy::reference).attr("__dict__");
    if (!values.contains(name)) {
      values[name] = py::none();
      return copy_bytes();
    }
    if (values[name].is_none()) values[name] = copy_bytes();
    return values[name];
  });
}

}  // namespace seqlink::python
