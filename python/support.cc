#include "support.h"

#include <fmt/core.h>
#include <pybind11/eval.h>
#include <unistd.h>

#include <map>

#include "shared_bytes.h"

namespace seqlink::python {
namespace {

// The module owns these references, and lives until the interpreter exits.
PyObject* base_error_type = nullptr;
PyObject* peer_stuck_error_type = nullptr;
PyObject* rejected_error_type = nullptr;
PyObject* unconfirmed_messages_error_type = nullptr;
std::map<ErrorCode, PyObject*> error_types;

PyObject* add_error_type(py::module_& module, const char* name, py::handle bases) {
  PyObject* type = PyErr_NewException(fmt::format("seqlink.{}", name).c_str(), bases.ptr(), nullptr);
  if (type == nullptr) throw py::error_already_set();
  module.add_object(name, type);
  return type;
}

// Separate from ~GilRelease, because unwinding must not reach a noexcept frame.
[[gnu::noinline]] void restore_thread_state(PyThreadState* thread_state) {
  try {
    PyEval_RestoreThread(thread_state);
  } catch (...) {
    // The interpreter is exiting and has called pthread_exit for this daemon thread. Unwinding further would
    // release Python objects without the GIL, so the thread sleeps until the process ends.
    for (;;) pause();
  }
}

py::object create_exception(py::handle type, const Error& error) {
  // A message may quote a key or a path that is not UTF-8.
  py::object exception = type(py::bytes(error.message).attr("decode")("utf-8", "backslashreplace"));
  exception.attr("code") = to_string(error.code);
  return exception;
}

[[noreturn]] void raise_exception(const py::object& exception) {
  PyErr_SetObject(py::type::of(exception).ptr(), exception.ptr());
  throw py::error_already_set();
}

}  // namespace

void bind_errors(py::module_& module) {
  base_error_type = add_error_type(module, "Error", PyExc_Exception);
  const py::handle base(base_error_type);
  const auto add_builtin_base = [&](PyObject* builtin) { return py::make_tuple(base, py::handle(builtin)); };
  error_types = {
      {ErrorCode::would_block, add_error_type(module, "WouldBlockError", base)},
      {ErrorCode::session_reset, add_error_type(module, "SessionResetError", base)},
      {ErrorCode::shutting_down, add_error_type(module, "ClosedError", base)},
      {ErrorCode::unavailable, add_error_type(module, "UnavailableError", base)},
      {ErrorCode::outcome_unknown, add_error_type(module, "OutcomeUnknownError", base)},
      {ErrorCode::fenced, add_error_type(module, "FencedError", base)},
      {ErrorCode::timed_out, add_error_type(module, "TimedOutError", add_builtin_base(PyExc_TimeoutError))},
      {ErrorCode::invalid_argument,
       add_error_type(module, "InvalidArgumentError", add_builtin_base(PyExc_ValueError))},
  };
  error_types[ErrorCode::message_too_large] = error_types[ErrorCode::invalid_argument];
  peer_stuck_error_type = add_error_type(module, "PeerStuckError",
                                         py::make_tuple(py::handle(error_types[ErrorCode::unavailable]),
                                                        py::handle(error_types[ErrorCode::would_block])));
  rejected_error_type = add_error_type(module, "RejectedError", base);
  unconfirmed_messages_error_type =
      add_error_type(module, "UnconfirmedMessagesError", error_types[ErrorCode::session_reset]);
}

void raise_error(const Error& error) {
  const auto entry = error_types.find(error.code);
  raise_exception(create_exception(entry == error_types.end() ? base_error_type : entry->second, error));
}

void raise_peer_stuck_error(const Error& error) {
  raise_exception(create_exception(peer_stuck_error_type, error));
}

void raise_rejected_error(const Error& error) {
  raise_exception(create_exception(rejected_error_type, error));
}

void raise_unconfirmed_messages_error(const std::string& message, const py::object& notices) {
  const py::object exception =
      create_exception(unconfirmed_messages_error_type, {ErrorCode::session_reset, message});
  exception.attr("notices") = notices;
  raise_exception(exception);
}

py::object load_submodule(const char* qualified_name) {
  const py::object modules = py::module_::import("sys").attr("modules");
  if (modules.contains(qualified_name)) return modules[qualified_name];
  const py::module_ import_utilities = py::module_::import("importlib.util");
  const py::object spec = import_utilities.attr("find_spec")(qualified_name);
  if (spec.is_none()) throw py::import_error(fmt::format("module {} is not installed", qualified_name));
  const py::object module = import_utilities.attr("module_from_spec")(spec);
  spec.attr("loader").attr("exec_module")(module);
  return modules.attr("setdefault")(qualified_name, module);  // Another thread may have loaded it meanwhile.
}

void add_representation(const py::object& python_class) {
  const auto format_object = [](const py::object& self) {
    constexpr py::ssize_t kMaxValueLength = 100;
    py::list fields;
    for (const auto& [name, member] : py::dict(py::type::of(self).attr("__dict__"))) {
      if (!PyObject_TypeCheck(member.ptr(), &PyProperty_Type)) continue;
      const py::str value = py::repr(self.attr(name));
      fields.append(py::str("{}={}{}").format(name, value[py::slice(0, kMaxValueLength, 1)],
                                              py::len(value) > kMaxValueLength ? "..." : ""));
    }
    return py::str("{}({})").format(py::type::of(self).attr("__name__"), py::str(", ").attr("join")(fields));
  };
  python_class.attr("__repr__") = py::cpp_function(format_object, py::is_method(python_class));
}

void protect_result_from_signals(const py::object& python_class, const char* name,
                                 std::string_view parameters, std::string_view arguments) {
  const py::dict scope(py::arg("starmap") = py::module_::import("itertools").attr("starmap"),
                       py::arg("method") = python_class.attr(name));
  py::exec(fmt::format("def {}(self, {}):\n"
                       "  [result] = starmap(method, [(self, {})])\n"
                       "  return result\n",
                       name, parameters, arguments),
           scope);
  python_class.attr(name) = scope[name];
}

GilRelease::~GilRelease() {
  restore_thread_state(thread_state_);
  SharedBytes::free_released_objects();
}

Duration convert_seconds(const char* parameter_name, double seconds) {
  if (!(seconds >= 0)) {
    raise_error(
        {ErrorCode::invalid_argument, fmt::format("{} {} must be at least 0", parameter_name, seconds)});
  }
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, 1e9)));
}

}  // namespace seqlink::python
