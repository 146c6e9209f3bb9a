# `seqlink lock` prints nothing if its program cannot start

Found by a tester of 0.5.0, a model. The exit status was 127.

## Cause

The child discarded `errno` after `exec`.

## Fix

It passes `errno` through a pipe, and the helper prints the error, also as JSON. A program that exists and cannot run gives 126, as in a shell.

## Test

`test_lock_program.py`: `test_program_that_cannot_start_is_named`.

## Cost

None.
