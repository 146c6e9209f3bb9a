# Bug 14: the hold of a withdrawn call ends early

Found by the tester of clients, a model.

## How it showed

The replica got all 19 writes behind a gap, if the program kept no reference to the `CallResult`, or a second thread was waiting in
`receive`.

## Cause

The result object owned the hold, and any thread's attempt to take an event released it.

## Fix

The queue owns each hold, and assigns it to the ticket of the `receive` call that returns the result. The caller's latest ticket lives in a
context variable, so it belongs to one thread or task, and follows it through `asyncio.to_thread`. Only the start of that caller's next
`receive`, or its own wait on that session, ends the hold. If the caller has ended, or was only an executor's job, anyone's next call does.

## Rejected by reasoning

A thread ID does not tell two tasks apart. The current task does not work either: `asyncio.wait_for` runs each `receive_async` in a new one.
So the ticket is taken when `receive_async` is called, not when its coroutine runs.

## Test

The first four cases of `test_python_withdrawals.py` fail on 0.3.0. The tester's script: 0 of 19 in both cases.

## What the tester of this fix found

Two bugs of the first version:

- A `flush` in `to_thread` shared the ticket of a pending `create_task(receive_async())`, and ended the hold before the program had awaited
  the result: 19 of 19 writes behind the gap. A wait now ends its caller's holds only at its start, and not that of a result which went to
  another task and has not been read: `test_flush_keeps_the_hold_of_a_result_that_is_not_awaited_yet`.
- A finished task that was still referenced kept its ticket, and the channel stopped. The messenger now asks the receiving task, or executor
  job, whether it is done: `test_finished_task_or_job_that_is_still_referenced_keeps_no_hold`.

The tester of that repair found that only the start of a `receive` asked, so a `flush`, the exit, and a receiver that was already waiting did not
continue. The job's end now has a callback. A job that returns nothing has handled the result, and ends the hold. After any other, a wait ends it
once the result has been read: `test_task_that_handles_the_result_and_ends_continues_the_channel` and
`test_flush_ends_the_hold_of_a_result_that_a_job_has_returned`.

A later tester found that this last rule ended the hold too early. With `wait_for` around the program's own coroutine, the owner is a hidden task, and another thread's `flush`
ended the hold as soon as the program had looked at the result: 19 of 19 writes behind the gap. The hold now remembers its last reader, and only that reader's wait ends it:
`test_flush_of_another_thread_keeps_the_hold_for_the_reader_of_a_returned_result`. Any `receive` still does, because a program that runs each `receive` as an executor's job has no other way to continue.

The tester of that repair found that sibling tasks share their parent's ticket, so another task's `to_thread(flush)` still counted as the reader's: 19 of 19 again. A read now leaves
a mark of its own in the reader's context, which only the tasks that it starts later inherit. The same test covers a sibling's context.
