# Bug 71: a single-threaded Python primary stalls behind a withdrawn call

Found by the tester of clients, a model.

## How it showed

After a replica's pause of 2 s, 3 of 640 requests were answered in 100 s.

## Cause

The result that holds the channel was at the queue's tail. The requests before it were deferred up to the send limit, and the thread then
waited for memory that only its own `receive` could free.

## Fix

Such a result precedes every other event. A wait for memory that is deferred behind an unhandled withdrawal fails as for a stuck peer, an
error that its callers already handle.

## Cost

The result of a withdrawn call can precede the replies to earlier calls.

## Test

`test_withdrawal_precedes_the_backlog_of_requests` and `test_wait_for_memory_behind_a_withdrawal_raises` in `test_python_withdrawals.py`
fail on 0.3.0. The tester's script: 640 of 640 in 7.2 s.
