// Where the result of a receiving function goes. An event that is taken from a queue exists nowhere else, and
// the interpreter discards a result in two cases:
// - It runs signal handlers between the return of a C callable, such as `next` or a functools.partial, and
// the
//   store of the result. If one raises, the result is destroyed.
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

  // Whether the result passes through `return` statements alone to the future of an executor's job.
  [[nodiscard]] bool returns_to_executor() const { return static_cast<bool>(executor_future_); }
  // Raises InvalidArgumentError if asyncio awaits that future. The message names `operation`_async.
  void check_not_awaited(std::string_view operation) const;

  // Until this thread's next CallSite, calls restore_result(object) for each of `objects` that an exception
  // destroys before this instruction has ended. Their classes need detect_discarded_results.
  void protect_results(std::vector<const PyObject*> objects,
                       std::function<void(py::handle)> restore_result) const;

 private:
  py::object frame_;  // Null if no Python code is calling.
  py::object executor_future_;
};

// An option of py::class_.
[[nodiscard]] py::custom_type_setup detect_discarded_results();

}  // namespace seqlink::python
