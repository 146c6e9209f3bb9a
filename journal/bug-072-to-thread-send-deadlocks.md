# Bug 72: `to_thread(session.send)` deadlocks behind a withdrawn call

Found by the tester of clients, a model.

## How it showed

The send still waited 20 s after the replica had resumed.

## Cause

The guard against that wait compared thread IDs.

## Fix

It compares the tickets of [bug 14](bug-014-withdrawal-hold-ends-early.md), which `to_thread` carries. For a thread with no such link to the
receiver, the wait raises `WouldBlockError` once the result has been left for 5 s.

## Test

Both cases of `test_send_in_an_executor_behind_a_withdrawal_raises` in `test_python_withdrawals.py` fail on 0.3.0. The tester's script
passes.
