# Bug 212: a `client_write` did not fail over from a replica, and counted as healthy while it waited for one

## How it showed

24 daemons ran a `client_write` stream with `failover`, and one paused for 16 s. Release 0.4.0 reported 434 `slow_operation`.

## Cause

A primary drew its replicas among all peers, ignored the map, and called them without a timeout. The client knows only its primary, so
it recorded the write as healthy.

## Fix

- A primary avoids replicas by the rule for sources. With `failover`, it calls another replica on a verdict or a session reset. Other
  errors signal overload, and still fail the write.
- The reply says whether the write waited for a fault's target. The primary decides that when each wait ends, so a fault that hits a
  replica after its reply excuses nothing.
- A primary holds the client's confirmation during the wait, which `stalled` would blame on the healthy pair. So it records its waits once a second,
  and the checker excuses only their overlap with the time in which that replica was unhealthy.
- At the end of the run, a primary cancels its calls to killed replicas. The client would otherwise abandon those writes as healthy.

The same run now has no violation. Surviving sources wait at most 6.2 s, which is the time until the mark-down.

## Rejected

Cancelling the call that fails over. The messenger then drops its reply, which the replica has recorded as accepted, so the checker
would need an exception to `lost`. The cost of not cancelling: a call that the messenger has deferred keeps holding the client's request.

## Tests

`BenchTest.ClientWriteFailsOverFrom*`. Four cases of `ReplicaWaitTest` show stalls that the record must not excuse.
