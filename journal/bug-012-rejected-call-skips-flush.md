# Bug 12: a call that is rejected with `session_reset` makes `with` skip its flush

Found by the tester of clients, a model.

## How it showed

246 of 500 accepted messages arrived, and the client exited with 0 and no output.

## Cause

The peer's error code was taken as the state of the caller's own session, which marked that session's failure as reported.

## Fix

A rejection only raises `RejectedError`. The other callers of `report_error` pass codes of the session itself.

## Test

`test_rejection_with_session_reset_does_not_skip_the_flush` in `test_python_interruptions.py` fails on 0.3.0. The tester's script: 500 of
500.
