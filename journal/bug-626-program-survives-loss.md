# A program that `/proc` hides, or that may not be signalled, survives a loss

Found by a tester of 0.5.0, a model. With `hidepid=2`, another PID namespace's `/proc` or a changed user ID, the program ran on and the command
printed nothing.

## Cause

The helper signalled only what a scan of `/proc` listed, and ignored `EPERM`. The command reported a loss only after the program's end.

## Fix

The helper always signals the program's own ID, and takes its children from `/proc/thread-self/children`, which lists hidden ones. A hidden descendant
becomes such a child when its parent ends, so SIGKILL reaches all. IDs of an outer namespace are translated with `NSpid`. The loss and each `EPERM`
are printed at once. No program can end a process that it may not signal, so the command then waits for it.

## Test

`test_lock_program.py`: `test_descendants_end_although_proc_belongs_to_another_pid_namespace`.
`test_loss_is_reported_while_the_program_may_not_be_signalled` needs root. Only the tester's script checks `hidepid`.

## Cost

None.
