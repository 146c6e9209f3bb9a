# Bug 550: a C call's callback ran before its handle was stored

A worker thread calls `seqlink_start_call(session, &message, timeout, callback, request, &request->call)`. The callback frees `request->call` and `request`.

**Symptom.** The callback ran on the loop's thread first. It read an unset handle and freed the request, and the library then wrote into the freed memory.
With timeouts of 0 to 2 ms, each of three clients met this within seconds. `seqlink_call_or_defer` had the same order.

**Cause.** The handle exists only once the call has started, and from then on its callback can be due.

**Options.** A handle that is stored before the start and filled afterward would be written by a function that then fails, and a `seqlink_cancel_call` in another
callback could still find it empty. A rule that the callback must not use the handle leaves a C program no simple place to free it.

**Fix.** If the caller asks for a handle, the callback first waits for a mutex that the caller holds until the handle is stored. That costs two allocations.
A call without a handle is unchanged.

**Test.** `test_callback_frees_its_call` in the C scenario `calls`.
