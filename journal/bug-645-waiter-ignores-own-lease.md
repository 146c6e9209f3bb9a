# A waiter never notices that its lease has ended

Found by a tester of 0.5.0, a model. A paused waiter was passed by 174 holders, and a fenced one kept waiting.

## Cause

The wait checked neither the lease nor the waiter's key.

## Fix

See [the state machine](lock-state-machine.md). Each wake-up checks the lease, and the commit is conditional on the waiter's key.

## Test

`LockFaultTest.WaiterQueuesAgainAfterItsLeaseEndsAndFailsOnceItIsFenced`.

## Cost

None.
