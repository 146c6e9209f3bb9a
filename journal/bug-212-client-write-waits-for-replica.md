# Bug 212: a `client_write` did not fail over from a replica, and counted as healthy while it waited for one

## How it showed

24 daemons ran a `client_write` stream with `failover`, and one paused for 16 s. Release 0.4.0 reported 434 `slow_operation`.

## Cause

A primary drew its replicas among all peers, ignored the map, and called them without a timeout. The client knows only its primary, so
it recorded the write as healthy.

## Fix

- A primary avoids replicas by the rule for sources. With `failover`, it calls another replica on a verdict, a session reset, or a call that
  the messenger ends because the replica is stuck. A rejection signals overload, and still fails the write.
- The reply says whether the write waited for a fault's target. The primary decides that when each wait ends, so a fault that hits a
  replica after its reply excuses nothing.
- A primary holds the client's confirmation during the wait, which `stalled` would blame on the healthy pair. So it records its waits once a second,
  and the checker excuses only their overlap with the time in which that replica was unhealthy.
- At the end of the run, a primary cancels its calls to killed replicas. The client would otherwise abandon those writes as healthy.

The same run now has no violation. Surviving sources wait at most 6.2 s, which is the time until the mark-down.

## Cancelling the call that fails over

The first fix left that call pending. The messenger drops the reply to a cancelled call, which the checker would count as `lost`.
That was wrong under memory pressure, where a deferred call keeps holding the client's request. With limits of 8 MiB, 128 writes in flight
for each of 8 daemons and a pause of 12 s, no write completed from 2 s after the verdict until the pause ended.

| Variant | Longest wait of a surviving source | `lost` |
| --- | --- | --- |
| The call stays pending | 12.4 s | 0 |
| It is cancelled | 7.0 s | 27, all of them dropped replies |

Excusing as many missing replies as calls were cancelled could hide a real loss. So a replica records which reply answers which call, as runs, and the
checker omits exactly the replies to abandoned calls. That also covers calls that the messenger ends with `outcome_unknown`.

Until the verdict, writes in that workload also wait for the credit that earlier requests hold. The checker does not excuse those.

## Tests

`BenchTest.ClientWriteFailsOverFrom*`. Four cases of `ReplicaWaitTest` show stalls that the record must not excuse,
and `AbandonedCallTest` the same for losses.
