// What every binding needs: exceptions, the GIL, timeouts and bytes.
//
// No library thread ever runs Python code or takes the GIL, so no shutdown can deadlock on it. Every function
// here must be called with the GIL held.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <algorithm>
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

// Calls try_operation(timeout) without the GIL until it returns true, and runs signal handlers between calls,
// so that Ctrl-C works. Returns false once timeout_seconds have passed.
bool retry_until_timeout(std::optional<double> timeout_seconds, const auto& try_operation) {
  constexpr Duration kSignalCheckInterval = std::chrono::milliseconds(100);
  const TimePoint deadline =
      timeout_seconds ? Clock::now() + convert_seconds("timeout", *timeout_seconds) : TimePoint::max();
  do {
    const Duration timeout = std::clamp(deadline - Clock::now(), Duration::zero(), kSignalCheckInterval);
    if (call_without_gil([&] { return try_operation(timeout); })) return true;
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  } while (Clock::now() < deadline);
  return false;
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

// Adds `with` support to a class that has a Python method `close`.
void add_context_manager(auto& python_class) {
  python_class.def("__enter__", [](py::object self) { return self; })
      .def("__exit__", [](const py::object& self, const py::args&) { self.attr("close")(); });
}

}  // namespace seqlink::python
