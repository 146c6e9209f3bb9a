# `seqlink lock` kills a process that is no descendant of its program

Found by a tester of 0.5.0, a model. After `service & exec seqlink lock`, a program's exit status 255 killed the service.

## Cause

The command is a subreaper, in case its helper is killed, so it also adopts the orphans of inherited children. It took each status above 128 for a
killed helper.

## Fix

It uses the wait status. While the helper lives, that adopts all of the program's orphans, so the command spares every child that it has listed before
the helper's end. A second helper instead (argued) would send the program SIGTERM twice.

## Test

`test_lock_program.py`: `test_orphan_of_an_inherited_child_is_spared`.

## Cost

With inherited children, it lists them every 10 ms. An orphan that it adopts within that time of a SIGKILL for the helper is still killed.
