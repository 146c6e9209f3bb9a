# A signal handler's `receive` skipped a message

**Found by** the tester of clients, a model.

**Symptom.** A SIGTERM handler received for a grace period and exited. In 5 of 5 runs the program had a gap, such as 1 to 199 and 201 to 341.

**Cause.** `receive` runs the signal handlers after it has popped its events, and restored them only after a handler had raised.

**Fix.** While the handlers run, any other `receive` or `open_session`, in the handler or in another thread, first returns those events to the queue. The interrupted call then pops again.

**Rejected, by reasoning.** Running the handlers before the pop is simpler. But a signal that arrives while a batch's objects are created would then raise after the confirmation, just behind the call.

**Test.** Both cases of `test_receive_during_a_signal_handler_keeps_the_order` in `test_python_interruptions.py` failed before. The tester's script has a gap in 0 of 5 runs.

## A regression: a periodic handler livelocked a large batch

**Found by** the tester of the Python fixes, a model.

**Symptom.** With a handler that called `open_session` every 10 ms, `receive_batch(65536, timeout=1)` had not returned after 20 s.

**Cause.** The batch's conversion took longer than the interval, so a handler revoked every retry.

**Fix.** Each retry pops half as many events, so all retries together convert about as many as the first attempt. `receive_batch_async` had the same livelock.

**Rejected, by reasoning.** Revoking only for the same peer leaves the livelock for that peer, and for a handler's `receive`. Retrying with one event would convert a whole batch for each event returned.

**Test.** Both cases of `test_periodic_signal_handler_does_not_livelock_a_large_batch` failed before.
