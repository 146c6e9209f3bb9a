// Allocates a thread's thread_local variables before its first call into the module, and raises MemoryError
// if that fails. glibc would end the process (see allocate_thread_locals).
//
// pybind11 can throw before it runs any hook, so the linker's --wrap replaces the entry point of each
// function that it creates.
#include "common/thread_local_guard.h"
#include "support.h"

namespace seqlink::python {
namespace {

const ThreadLocalGuard thread_local_guard;
PyCFunctionWithKeywords dispatch_call = nullptr;  // pybind11 has one entry point for all functions.

PyObject* enter_function(PyObject* self, PyObject* arguments, PyObject* keyword_arguments) {
  if (!thread_local_guard.try_prepare_thread()) return PyErr_NoMemory();
  return dispatch_call(self, arguments, keyword_arguments);
}

}  // namespace

extern "C" PyObject* create_unwrapped_function(PyMethodDef* definition, PyObject* self, PyObject* module,
                                               PyTypeObject* type) asm("__real_PyCMethod_New");
extern "C" PyObject* create_function(PyMethodDef* definition, PyObject* self, PyObject* module,
                                     PyTypeObject* type) asm("__wrap_PyCMethod_New");

PyObject* create_function(PyMethodDef* definition, PyObject* self, PyObject* module, PyTypeObject* type) {
  using AnyFunction = void (*)();
  dispatch_call =
      reinterpret_cast<PyCFunctionWithKeywords>(reinterpret_cast<AnyFunction>(definition->ml_meth));
  definition->ml_meth = reinterpret_cast<PyCFunction>(reinterpret_cast<AnyFunction>(&enter_function));
  return create_unwrapped_function(definition, self, module, type);
}

}  // namespace seqlink::python
