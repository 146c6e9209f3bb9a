#include "call_site.h"

#include <fmt/core.h>
#include <opcode.h>

#include <thread>

namespace seqlink::python {
namespace {

// The pointers are only compared.
struct ProtectedResults {
  const PyObject* frame = nullptr;
  const PyObject* code = nullptr;  // A later frame can have the same address.
  int instruction_offset = 0;
  std::vector<const PyObject*> objects;
  std::function<void(py::handle)> restore_result;
};

thread_local ProtectedResults protected_results;

PyFrameObject* to_frame(const py::object& frame) { return reinterpret_cast<PyFrameObject*>(frame.ptr()); }

py::object get_current_frame() {
  return py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
}

py::object get_calling_frame(const py::object& frame) {
  return py::reinterpret_steal<py::object>(reinterpret_cast<PyObject*>(PyFrame_GetBack(to_frame(frame))));
}

py::object get_code(const py::object& frame) {
  return py::reinterpret_steal<py::object>(reinterpret_cast<PyObject*>(PyFrame_GetCode(to_frame(frame))));
}

// Whether `frame` returns the result of its running call at once.
bool is_returning_result(const py::object& frame) {
  const auto bytecode = py::reinterpret_steal<py::bytes>(
      PyCode_GetCode(reinterpret_cast<PyCodeObject*>(get_code(frame).ptr())));
  if (!bytecode) throw py::error_already_set();
  const std::string_view instructions = bytecode;
  const auto get_opcode = [&](std::size_t index) {
    return index < instructions.size() ? static_cast<unsigned char>(instructions[index]) : NOP;
  };
  const auto get_next_offset = [&](std::size_t offset) {
    constexpr std::size_t kInstructionBytes = 2;
    for (offset += kInstructionBytes; get_opcode(offset) == CACHE;) offset += kInstructionBytes;
    return offset;
  };
  auto offset = static_cast<std::size_t>(PyFrame_GetLasti(to_frame(frame)));
#ifdef PRECALL  // In Python 3.11, it makes the call of a builtin itself, and skips the next instruction.
  if (get_opcode(offset) == PRECALL) offset = get_next_offset(offset);
#endif
  return get_opcode(get_next_offset(offset)) == RETURN_VALUE;
}

bool is_executor_frame(const py::object& frame) {
  PyObject* name = reinterpret_cast<PyCodeObject*>(get_code(frame).ptr())->co_qualname;
  return PyUnicode_CompareWithASCIIString(name, "_WorkItem.run") == 0;
}

// Precondition: is_executor_frame(frame). Returns null for another class of that name.
py::object get_executor_future(const py::object& frame) {
  const py::object variables = frame.attr("f_locals");
  // A dict is a copy that the frame keeps. It would form a reference cycle with the job's exception.
  const py::object job = PyDict_Check(variables.ptr()) ? variables.attr("pop")("self") : variables["self"];
  return py::getattr(job, "future", py::handle());
}

// The future by which asyncio awaits an executor's job, or null. asyncio adds its callback only after the job
// is submitted.
py::object find_awaiting_future(const py::object& executor_future) {
  for (const py::handle callback : executor_future.attr("_done_callbacks")) {
    if (!py::getattr(callback, "__module__", py::none()).equal(py::str("asyncio.futures"))) continue;
    const py::object index = callback.attr("__code__").attr("co_freevars").attr("index")("destination");
    return callback.attr("__closure__")[index].attr("cell_contents");
  }
  return {};
}

// Returns null outside an executor's job.
py::object find_calling_executor_future() {
  for (py::object frame = get_current_frame(); frame; frame = get_calling_frame(frame)) {
    if (is_executor_frame(frame)) return get_executor_future(frame);
  }
  return {};
}

// Returns null outside an event loop, and None in a callback of one.
py::object find_calling_task() {
  const py::handle modules = PySys_GetObject("modules");
  if (!modules || !PyDict_Check(modules.ptr()) || !modules.contains("asyncio")) return {};
  const py::object asyncio = modules["asyncio"];
  // Another thread may still be importing asyncio.
  const py::object get_running_loop = py::getattr(asyncio, "_get_running_loop", py::handle());
  if (!get_running_loop || get_running_loop().is_none()) return {};
  return asyncio.attr("current_task")();
}

bool is_in_default_executor() {
  constexpr std::string_view kPrefix = "asyncio_";
  const auto name =
      py::module_::import("threading").attr("current_thread")().attr("name").cast<std::string>();
  return name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789", kPrefix.size()) == std::string::npos;
}

// A C function that fails on the result destroys it before the interpreter adds the frame to the traceback.
bool is_unwinding_protected_call(PyObject* traceback) {
  if (traceback == nullptr || !PyTraceBack_Check(traceback)) return false;
  const auto* entry = reinterpret_cast<PyTracebackObject*>(traceback);
  const auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(entry->tb_frame));
  return frame.ptr() == protected_results.frame && get_code(frame).ptr() == protected_results.code &&
         entry->tb_lasti == protected_results.instruction_offset;
}

void destroy_object(PyObject* object) {
  if (PyObject_IS_GC(object) != 0) PyObject_GC_UnTrack(object);
  // The base of every class of pybind11. A subclass in Python has its own tp_dealloc, which ends here too.
  reinterpret_cast<PyTypeObject*>(py::detail::get_internals().instance_base)->tp_dealloc(object);
}

void destroy_result(PyObject* object) {
  if (PyErr_Occurred() != nullptr && std::erase(protected_results.objects, object) > 0) {
    const py::error_scope pending_exception;
    if (is_unwinding_protected_call(pending_exception.trace)) {
      Py_SET_REFCNT(object, 1);  // So that a temporary reference does not destroy it again.
      protected_results.restore_result(object);
      Py_SET_REFCNT(object, 0);
    }
  }
  destroy_object(object);
}

}  // namespace

CallSite::CallSite(Callee callee) : frame_(get_current_frame()) {
  protected_results = {};
  if (frame_ && callee == Callee::wrapped) frame_ = get_calling_frame(frame_);
  for (py::object frame = frame_; frame; frame = get_calling_frame(frame)) {
    if (is_executor_frame(frame)) {
      executor_future_ = get_executor_future(frame);
      break;
    }
    is_result_of_job_ = is_result_of_job_ && is_returning_result(frame);
  }
}

void CallSite::check_not_awaited(std::string_view operation) const {
  if (!executor_future_) return;
  const py::object awaiting_future = find_awaiting_future(executor_future_);
  if (awaiting_future && awaiting_future.attr("cancelled")().cast<bool>()) {
    const std::string message =
        fmt::format("{} runs in an executor's job that asyncio has cancelled", operation);
    PyErr_SetString(py::module_::import("asyncio").attr("CancelledError").ptr(), message.c_str());
    throw py::error_already_set();
  }
  if (!is_result_of_job_) return;
  // The name marks asyncio's default executor before the callback is added.
  const py::object thread_name = py::module_::import("threading").attr("current_thread")().attr("name");
  if (awaiting_future || thread_name.cast<std::string>().starts_with("asyncio_")) {
    raise_error({ErrorCode::invalid_argument,
                 fmt::format("{0} is refused as a job of asyncio.to_thread or run_in_executor, whose "
                             "cancellation would discard its result: await {0}_async instead",
                             operation)});
  }
}

py::object CallSite::find_calling_job() const {
  if (py::object task = find_calling_task()) return task;
  return executor_future_ ? executor_future_ : py::none();
}

void CallSite::protect_results(std::vector<const PyObject*> objects,
                               std::function<void(py::handle)> restore_result) const {
  if (!frame_) return;
  protected_results = {frame_.ptr(), get_code(frame_).ptr(), PyFrame_GetLasti(to_frame(frame_)),
                       std::move(objects), std::move(restore_result)};
}

std::uint64_t get_caller_id() {
  static std::uint64_t last_id = 0;
  thread_local const std::uint64_t thread_id = ++last_id;
  py::object job = find_calling_task();
  if (!job || job.is_none()) job = find_calling_executor_future();
  if (!job) return thread_id;
  constexpr const char* kAttributeName = "_seqlink_caller_id";
  if (!py::hasattr(job, kAttributeName)) job.attr(kAttributeName) = ++last_id;
  return job.attr(kAttributeName).cast<std::uint64_t>();
}

py::object find_future_awaiting_caller() {
  const py::object executor_future = find_calling_executor_future();
  if (!executor_future) return {};
  py::object future = find_awaiting_future(executor_future);
  if (future || !is_in_default_executor()) return future;
  constexpr double kCallbackTimeoutSeconds = 1;  // The event loop adds it as soon as it has the GIL.
  retry_until_timeout(
      kCallbackTimeoutSeconds, [](Duration) { std::this_thread::sleep_for(std::chrono::microseconds(100)); },
      [&] {
        future = find_awaiting_future(executor_future);
        return static_cast<bool>(future);
      });
  return future;
}

py::custom_type_setup untrack_before_destruction() {
  return py::custom_type_setup([](PyHeapTypeObject* type) { type->ht_type.tp_dealloc = destroy_object; });
}

py::custom_type_setup detect_discarded_results() {
  return py::custom_type_setup([](PyHeapTypeObject* type) { type->ht_type.tp_dealloc = destroy_result; });
}

}  // namespace seqlink::python
