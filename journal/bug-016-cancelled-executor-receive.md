# Bug 16: a cancelled `to_thread(receive)` confirms messages that nobody sees

Found by the tester of membership leads, a model.

## How it showed

10 messages were confirmed, and the program saw 1 or 2.

## Cause

The executor's thread outlives the cancellation, and asyncio drops its result.

## Fix

`receive`, `receive_batch` and the reads of a watch raise `InvalidArgumentError` if their result would pass through `return` statements
alone to a job that asyncio awaits. That covers `to_thread`, `run_in_executor` with any thread pool, and a `lambda` around the call. A loop
that handles its events in such a thread is allowed, and so is `executor.submit(receive)`, whose future keeps the result.

A function that stores the event and returns it later is not detected. The program has then had the event.

## Cost

A program that awaited `to_thread(receive)`, which the guide forbade, must use `receive_async`.

## Test

`test_receive_is_refused_as_a_job_that_asyncio_awaits` in `test_python_interruptions.py` fails on 0.3.0. In the tester's script the server
now raises, and the client's flush reports its messages as unconfirmed.

## What the tester of this fix found

- A wrapper that does more than return the result, such as `lambda: messenger.receive().payload`, was not refused, and its cancellation dropped
  what it returned.
- With a thread pool of the program's own, 1 of 200 calls escaped the refusal, because the event was ready before asyncio had attached
  itself to the job.

So each attempt to take an event now also looks for the future that awaits the job, through any number of frames, and raises `CancelledError` if that is
cancelled. `test_cancelled_job_receives_nothing` lost the first message before. A loop in such a job now ends with the cancellation of its await, unless it is shielded.

An event that a function took before the cancellation is the program's, like one that a cancelled task holds. Refusing every `receive` in an awaited job would
cover that too, and was rejected: it breaks each program that runs its whole loop in `to_thread`.

## A failed run of the script

The tester's script once ended with `SessionResetError` from the client's `send`, after two changes of the event queue. It is a race in the script: the refusal ends its server, usually
before the client connects at 0.3 s. A server that starts more slowly has accepted the session by then, and its exit rightly resets it. With the server delayed by 0.5 s, 6 of 6 runs ended so,
both before and after those changes. Without the delay, none of 6 did in either.

A ported copy accepts a reset or a flush timeout only if the server ended with exactly that refusal, and every sent message is unconfirmed. It passed 3 of 3 runs and the delayed variant, failed 3 of 3 on 0.3.0, and passed
its control on both. With an unrelated exception in the server, it reports a failed set-up.
