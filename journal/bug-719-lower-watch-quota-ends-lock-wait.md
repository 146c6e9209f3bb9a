# A lower `--max-watches` ends an existing wait for a lock

Found by a tester of 0.5.0, a model. The second waiter failed with `resource_exhausted` when its predecessor left the queue.

## Cause

Each step of a wait opened a new watch, which the quota had to admit.

## Fix

Only the first watch of a call counts as new.

## Test

`LockFaultTest.LowerWatchQuotaDoesNotEndAWait`.

## Cost

None.
