// Where the result of a receiving function goes. An event that is taken from a queue exists nowhere else, and
// the interpreter discards a result in two cases:
// - It runs signal handlers between the return of a C callable, such as `next` or a functools.partial, and
//   the store of the result. If one raises, the result is destroyed.
// - asyncio drops the result of an executor's job whose await was cancelled.
// Every function needs the GIL.
#pragma once

#include <functional>
#include <vector>

#include "support.h"

namespace seqlink::python {

// The bytecode instruction that is calling the running function. Valid during that call.
class CallSite {
 public:
  enum class Callee : std::uint8_t { native, wrapped };  // `wrapped`: by protect_result_from_signals.

  explicit CallSite(Callee callee);

  // Raises InvalidArgumentError if the result passes through `return` statements alone to an executor's job
  // that asyncio awaits. The message names `operation`_async. Raises CancelledError anywhere in a job whose
  // await is cancelled.
  void check_not_awaited(std::string_view operation) const;
  // The asyncio task that is calling, or else the future of the executor's job that is, or else None.
  [[nodiscard]] py::object find_calling_job() const;

  // Until this thread's next CallSite, calls restore_result(object) for each of `objects` that an exception
  // removes from the stack at this instruction. Their classes need detect_discarded_results.
  void protect_results(std::vector<const PyObject*> objects,
                       std::function<void(py::handle)> restore_result) const;

 private:
  py::object frame_;            // Null if no Python code is calling.
  py::object executor_future_;  // Null outside an executor's job.
  bool is_result_of_job_ = true;
};

// Identifies the asyncio task that is calling, or else the executor's job, or else the thread. Never reused.
[[nodiscard]] std::uint64_t get_caller_id();

// The future by which asyncio awaits the executor's job that is calling, or null. May release the GIL.
[[nodiscard]] py::object find_future_awaiting_caller();

// An option that every py::class_ with py::dynamic_attr needs. pybind11 2.10 runs the callbacks of weak
// references while the garbage collector still tracks the object, so a collection there destroys it again.
[[nodiscard]] py::custom_type_setup untrack_before_destruction();
// An option of py::class_. Includes untrack_before_destruction.
[[nodiscard]] py::custom_type_setup detect_discarded_results();

}  // namespace seqlink::python
