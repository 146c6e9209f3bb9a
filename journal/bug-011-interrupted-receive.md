# Bug 11: an interrupted `receive` confirms messages that it never returns

Found by the tester of clients, a model.

## How it showed

In over half of the interrupts of a server with a backlog, 1 message (`receive`) or up to 256 (`receive_batch`) were confirmed and never
returned.

## Cause

`receive` confirmed, ran the signal handlers again, and put the events back if one raised. A confirmation cannot be undone.

## Fix

No handler runs after the confirmation. The Python wrapper stores the result before the interpreter's next check.

A call through a C callable, such as `functools.partial` or `receive(*arguments)`, has one more check that no wrapper can avoid. There the
mechanism of bug 15 returns the events to the queue, and closing the messenger with them warns.

## Rejected by reasoning

Confirming from `Py_AddPendingCall`, which runs just after the signal handlers, would be exact for C callables too. But a handler that is
written in Python runs the pending calls itself before it raises, and a `for` loop over `iter(receive, None)` has no check after the call.

## Test

`test_interrupted_receive_confirms_only_what_it_returns` and `test_interrupted_call_through_a_partial_skips_no_message` in
`test_python_interruptions.py` fail on 0.3.0. The tester's script: 0 messages in 30 interrupts.
