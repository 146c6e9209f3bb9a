// Allocates a thread's thread_local variables before its first call into the module, and raises MemoryError
// if that fails. glibc would end the process (see allocate_thread_locals).
//
// pybind11 can throw before it runs any hook, so the linker's --wrap replaces the entry point of each
// function that it creates.
#include <pthread.h>

#include "common/allocation.h"
#include "support.h"

namespace seqlink::python {
namespace {

pthread_key_t has_thread_locals_key;
PyCFunctionWithKeywords dispatch_call = nullptr;  // pybind11 has one entry point for all functions.

PyObject* enter_function(PyObject* self, PyObject* arguments, PyObject* keyword_arguments) {
  if (::pthread_getspecific(has_thread_locals_key) == nullptr) {
    if (!try_allocate_thread_locals()) return PyErr_NoMemory();
    ::pthread_setspecific(has_thread_locals_key,
                          &has_thread_locals_key);  // A failure only repeats the check.
  }
  return dispatch_call(self, arguments, keyword_arguments);
}

}  // namespace

extern "C" PyObject* create_unwrapped_function(PyMethodDef* definition, PyObject* self, PyObject* module,
                                               PyTypeObject* type) asm("__real_PyCMethod_New");
extern "C" PyObject* create_function(PyMethodDef* definition, PyObject* self, PyObject* module,
                                     PyTypeObject* type) asm("__wrap_PyCMethod_New");

PyObject* create_function(PyMethodDef* definition, PyObject* self, PyObject* module, PyTypeObject* type) {
  if (dispatch_call == nullptr && ::pthread_key_create(&has_thread_locals_key, nullptr) != 0)
    return PyErr_NoMemory();
  using AnyFunction = void (*)();
  dispatch_call =
      reinterpret_cast<PyCFunctionWithKeywords>(reinterpret_cast<AnyFunction>(definition->ml_meth));
  definition->ml_meth = reinterpret_cast<PyCFunction>(reinterpret_cast<AnyFunction>(&enter_function));
  return create_unwrapped_function(definition, self, module, type);
}

}  // namespace seqlink::python
