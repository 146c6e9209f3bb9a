# Bug 75: `seqlink pipe` does not exit while its output is full, or after its sender failed early

Found by the tester of clients, a model.

## How it showed

20 s after SIGTERM, the receiver still ran.

## Cause

The handler's `write` blocked, and `shutdown` waits for a handler. The receiver knew its session only from the first data.

## Fix

A timer signal interrupts the write every 100 ms, and the handler then checks for a stop or a reset. The byte count stays exact.
`O_NONBLOCK` would change the output for other processes too. The sender starts with an empty chunk, which earlier receivers accept.

## Test

`test_both_sides_exit_while_the_output_is_full[True]` and `test_receiver_exits_if_the_sender_fails_before_any_input` in `test_pipe.py` fail
on 0.3.0. The tester's script passes.

## What the tester of this fix found

A sender whose first read failed closed its session before it had a connection, and the receiver kept waiting. It now flushes first:
`test_closed_input_is_an_error`.
