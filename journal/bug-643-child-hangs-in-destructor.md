# A forked child hangs in the destructor of a `Lock` or `Watch`

Found by a tester of 0.5.0, a model. The child's `exit` never returned if a thread of the parent waited during the fork.

## Cause

The child destroyed a condition variable that counted the parent's waiter.

## Fix

The deleter of both states leaks them in a child.

## Test

`ClientCallbackTest.ForkedChildDestroysALockAndAWatchForWhichItsParentWaits`.

## Cost

None.
