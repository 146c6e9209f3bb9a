# `lease renew --repeat` loses its lease on a slow link

Found by a tester of 0.5.0, a model. The TTL was 3 s, and the round trip 1.2 s.

## Cause

The command had a loop of its own, whose delay started at each response.

## Fix

It adopts the lease into the library's `Lease`, without the revocation at the end.

## Test

`LockFaultTest.CommandRenewsALeaseWithoutWaitingForResponses`.

## Cost

None.
