# Flagging a daemon that answers probes and no calls

## Problem

The library answers probes itself, so a daemon with a blocked handler or a dead disk got no verdict ([bug 924](bug-924-hung-workers.md)). A write with fixed replicas waited for as long as the hang lasted.

## Options

| Option | Result |
| --- | --- |
| Let `SlowDetector` judge blocked handlers too | Rejected by reading. It works on statuses, so it needs about 2 s, and `is_available` ignores its flag |
| Callers report their overdue calls | Rejected by reading. Each caller sees about one call a second, and cannot tell a hang from a call that waits for an event, or from a primary that waits for the hung replica. It also needs a timer for each call |
| **The daemon reports itself** | It sees all calls, knows its usual service time and whether it waits for a peer, and sends one report instead of hundreds. A daemon can accuse only itself |

The report goes through `ProbeReporter` to the `UnresponsiveDetector`, which asks again, and applies its limit of a third. The flag keeps the cause `unanswered_probes`, so that no map entry changes its format. The leader's log names the hang.
A leader of release 0.5.1 ignores the report.

The rule compares replies with both the requests and the usual replies. Requests alone would flag a busy daemon, and the usual replies alone an idle one.

## Results

`hung-workers` with 50 daemons on four cores, `hedging = false`. Two daemons hang for 4 s, and later two take 20 ms for each message. The surviving writes' p99 in the worst second was 344 to 352 ms and 310 to 319 ms (two runs).

A slow daemon catches up while it is flagged, returns, and is flagged again. So its peers wait 0.3 s several times, less often as the flag's backoff grows.

## False verdicts

With `failover = true` on four cores beside other work:

| Workload | First version | Now |
| --- | --- | --- |
| `lock-cycle`, 24 daemons | 0 | |
| `silent-fleet-network`, 80 daemons | 0 | |
| Client writes at several times the capacity, four runs | 2, 1, 0, 0 | |
| `storm-overlap`, 60 daemons, far above the capacity | 1, 0, 6 | 0, 0 |

A trace of the run with 6 showed two kinds. The sources of `peak` replied to nothing for up to 0.6 s, while they made thousands of calls. And many daemons at once fell to a tenth of their replies, probably for lack of CPU time.
Hence two more conditions: a daemon that makes four times as many calls as it gets is busy, and one that is short of CPU time hangs only if it sends no reply at all.

## Limits

- Only calls of daemons count. Plain messages have no visible reply, and a client's call can wait for its quota.
- Any reply counts as progress, so one hung worker beside working ones is left to `is_slow` and `stalled`.
- An otherwise idle daemon is flagged while it works on eight or more unusually long calls of several peers, unless it has confirmed their deliveries.
- Each call costs two relaxed atomic additions at each end. That was not measured.
