# `acquire_lock` returns a lock that it knows has ended

Found by a tester of 0.5.0, a model. After a late response or a short fence, `seqlink lock` ran its program beside the next holder.

## Cause

Nothing checked the lease between the commit and the return.

## Fix

See [the state machine](lock-state-machine.md). The last phase needs a valid lease. An ended one queues again, and a fenced one fails with `fenced`.
`grant_lease` also fails if its lease has ended, and the command checks once more before it starts the program.

## Test

`LockFaultTest.LockThatEndsBeforeItsResponseArrivesIsAcquiredAgain` and `WaiterQueuesAgainAfterItsLeaseEndsAndFailsOnceItIsFenced`.

## Cost

None.
