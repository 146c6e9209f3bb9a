#include "call_site.h"

#include <fmt/core.h>
#include <opcode.h>

namespace seqlink::python {
namespace {

// The pointers are only compared.
struct ProtectedResults {
  const PyObject* frame = nullptr;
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

// Returns null unless each frame from `frame` up to an executor's job returns the result of its call at once.
py::object find_executor_future(py::object frame) {
  for (; frame; frame = get_calling_frame(frame)) {
    PyCodeObject* code = PyFrame_GetCode(to_frame(frame));
    const auto code_owner = py::reinterpret_steal<py::object>(reinterpret_cast<PyObject*>(code));
    if (PyUnicode_CompareWithASCIIString(code->co_qualname, "_WorkItem.run") == 0)
      return py::getattr(frame.attr("f_locals")["self"], "future", py::handle());

    const auto bytecode = py::reinterpret_steal<py::bytes>(PyCode_GetCode(code));
    if (!bytecode) throw py::error_already_set();
    const std::string_view instructions = bytecode;
    constexpr std::size_t kInstructionBytes = 2;
    std::size_t offset = static_cast<std::size_t>(PyFrame_GetLasti(to_frame(frame))) + kInstructionBytes;
    while (offset < instructions.size() && instructions[offset] == CACHE) offset += kInstructionBytes;
    if (offset >= instructions.size() || instructions[offset] != RETURN_VALUE) break;
  }
  return {};
}

void destroy_result(PyObject* object) {
  if (PyErr_Occurred() != nullptr && std::erase(protected_results.objects, object) > 0) {
    const py::error_scope pending_exception;
    const py::object frame = get_current_frame();
    if (frame && frame.ptr() == protected_results.frame &&
        PyFrame_GetLasti(to_frame(frame)) == protected_results.instruction_offset) {
      Py_SET_REFCNT(object, 1);  // So that a temporary reference does not destroy it again.
      protected_results.restore_result(object);
      Py_SET_REFCNT(object, 0);
    }
  }
  // The base of every class of pybind11. A subclass in Python has its own tp_dealloc, which ends here too.
  reinterpret_cast<PyTypeObject*>(py::detail::get_internals().instance_base)->tp_dealloc(object);
}

}  // namespace

CallSite::CallSite(Callee callee) : frame_(get_current_frame()) {
  protected_results = {};
  if (frame_ && callee == Callee::wrapped) frame_ = get_calling_frame(frame_);
  executor_future_ = find_executor_future(frame_);
}

void CallSite::check_not_awaited(std::string_view operation) const {
  if (!executor_future_) return;
  // asyncio adds its callback only after the job is submitted. The name marks its default executor at once.
  const py::object thread_name = py::module_::import("threading").attr("current_thread")().attr("name");
  bool is_awaited = thread_name.cast<std::string>().starts_with("asyncio_");
  for (const py::handle callback : executor_future_.attr("_done_callbacks"))
    is_awaited |= py::getattr(callback, "__module__", py::none()).equal(py::str("asyncio.futures"));
  if (is_awaited) {
    raise_error({ErrorCode::invalid_argument,
                 fmt::format("{0} is refused as a job of asyncio.to_thread or run_in_executor, whose "
                             "cancellation would discard its result: await {0}_async instead",
                             operation)});
  }
}

void CallSite::protect_results(std::vector<const PyObject*> objects,
                               std::function<void(py::handle)> restore_result) const {
  if (!frame_) return;
  protected_results = {frame_.ptr(), PyFrame_GetLasti(to_frame(frame_)), std::move(objects),
                       std::move(restore_result)};
}

py::custom_type_setup detect_discarded_results() {
  return py::custom_type_setup([](PyHeapTypeObject* type) { type->ht_type.tp_dealloc = destroy_result; });
}

}  // namespace seqlink::python
