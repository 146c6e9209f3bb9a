# Bug 13: a cancellation or `sys.exit` drops accepted messages silently

Found by the tester of clients, a model.

## How it showed

A task that was cancelled in `async with`, or a `sys.exit(0)` during the closing flush, lost every unconfirmed message with no output.
Ctrl-C in `__aexit__` took 29 s.

## Cause

The only report was a note on the exception, which nobody sees on `CancelledError` or `SystemExit`. `__aexit__` ran all of `__exit__` in a
thread whose result a cancellation discards.

## Fix

Every exit flushes or reports:

- Where the exit cannot raise `UnconfirmedMessagesError`, it emits a `RuntimeWarning`, also for an exception that the program may catch.
- A cancelled block flushes for up to 2 s. The whole `flush_timeout` would delay Ctrl-C and `asyncio.timeout`, which are cancellations, by
  30 s.
- A cancellation of `__aexit__` closes the messenger, which ends the flush, and reports from the event loop's thread.
- A messenger that the interpreter never destroys, because a daemon thread waits in it, is closed at the interpreter's end and reports to
  standard error. The report did not name this case.

## Test

`test_cancelled_block_flushes_or_warns`, `test_cancellation_ends_the_closing_flush_and_warns` and the three cases of
`test_exit_without_an_error_reports_unconfirmed_messages` in `test_python_interruptions.py` fail on 0.3.0. Both scripts pass.

## What the tester of this fix found

- `__aexit__` queued on the default executor, behind sends that only its `close` would end, so Ctrl-C had no effect for 25 s. It now has a
  thread of its own: `test_exit_does_not_need_the_default_executor`.
- Python showed only the first of three warnings with the same text. They now bypass that registry:
  `test_each_of_several_equal_losses_is_reported`.
