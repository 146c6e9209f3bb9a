# A signal handler's `receive` skipped a message

**Found by** the tester of clients, a model.

**Symptom.** A SIGTERM handler received for a grace period and exited. In 5 of 5 runs the program had a gap, such as 1 to 199 and 201 to 341.

**Cause.** `receive` runs the signal handlers after it has popped its events, and restored them only after a handler had raised.

**Fix.** While the handlers run, any other `receive` or `open_session`, in the handler or in another thread, first returns those events to the queue. The interrupted call then pops again.

**Rejected, by reasoning.** Running the handlers before the pop is simpler. But a signal that arrives while a batch's objects are created would then raise after the confirmation, just behind the call.

**Test.** Both cases of `test_receive_during_a_signal_handler_keeps_the_order` in `test_python_interruptions.py` failed before. The tester's script has a gap in 0 of 5 runs.
