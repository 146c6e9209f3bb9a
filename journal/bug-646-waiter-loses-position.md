# A waiter whose watch is cancelled loses its position

Found by a tester of 0.5.0, a model. After a lossless recovery, eight waiters acquired in the order 7, 6, 4, 5, 0, 2, 3, 1.

## Cause

`not_found` meant both a cancelled watch and an ended lease, and every transient error revoked the lease.

## Fix

See [the state machine](lock-state-machine.md). A cancelled watch or an outage only repeats the reads.

## Test

`LockFaultTest.WaiterKeepsItsPositionIfItsWatchIsCancelled` and `WaiterKeepsALockWhoseCommitHasAnUnknownOutcome`.

## Cost

None.
