# With an ignored SIGCHLD, `seqlink lock` holds its lock permanently

Found by a tester of 0.5.0, a model. `cluster up` hung too.

## Cause

The disposition survives `exec`, and the kernel then discards each child's status.

## Fix

Every command resets it at its start, as `flock` and `timeout` do.

## Test

`test_lock_program.py`: `test_exit_status_arrives_although_sigchld_is_inherited_as_ignored`.

## Cost

None.
