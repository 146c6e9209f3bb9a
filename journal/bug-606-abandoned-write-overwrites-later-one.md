# The write of a client that had exited overwrote a later one

Found by a tester of 0.5.0, a model. It committed 30 s after its caller's timeout.

## Cause

A write that waited outside the log had no deadline, and outlived its session. [Bug 685](bug-685-small-writes-starve-large-ones.md) made it wait that long.

## Fix

The leader drops an unproposed write at its deadline, and when its session ends. See [late writes](late-writes.md).

## Test

`AdmissionTest.StagedWriteEndsAtItsDeadline`, `StagedWriteEndsWithItsSession`, `WriteThatArrivesAfterItsDeadlineOrInAnotherTermHasNoEffect`, and
`DelayedRequestTest.WriteThatArrivesAfterItsTimeoutHasNoEffect`.

## Cost

About 15 bytes in each write's request.
