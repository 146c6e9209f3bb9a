# A destroyed lock stays held if its client closes next

Found by a tester of 0.5.0, a model. The next caller waited for the whole TTL, although the monitors were healthy.

## Cause

The destructor only queued the revocation, and the shutdown discarded it.

## Fix

The shutdown first waits for the pending revocations, as long as a quorum answers its probes. A C context runs its outstanding callbacks before that,
because they may free locks. A lock that still exists at the shutdown is left to expire, because its holder may still be working.

## Test

`LockFaultTest.DestroyedLockIsReleasedAlthoughItsIdleClientClosesNext`, and the C scenario `close`.

## Cost

Such a shutdown waits for a commit, or for up to 2 s during an outage.
