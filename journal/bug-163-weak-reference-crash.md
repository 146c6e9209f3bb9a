# A weak reference's callback crashed the interpreter

**Found by** the tester of clients, a model.

**Symptom.** A server that logged from `weakref.finalize(delivery, ...)` died with SIGSEGV.

**Cause.** pybind11 2.10.3 runs those callbacks, and destroys the attributes, while the garbage collector still tracks the object. A collection there finds it with a reference count of 0, and destroys it again.

**Fix.** Each class with `py::dynamic_attr`, which are the tracked ones, untracks its object first.

**Tests.** `test_collection_during_the_destruction_of_an_event` and `test_collection_during_the_destruction_of_a_monitor_result` in `test_python_interruptions.py` failed before. The tester's server finishes its 50,000 messages.
