# The cost of a cold start, a restart and a reset

## Problem

`storm-full` failed on 0.5.0 ([bug 702](bug-702-storm-full-fails.md)): a cold start of 32 to 41 s, a recovery from the restart of 10 to 13 s, and refused writes. This entry covers everything but
[the TLS handshake](own-tls-handshake.md) and the steady costs of [messages](message-cost.md) and [idle sessions](idle-cost.md).

## Where the time went

Shares of 32 cores on d116c132. The agent's thread was told from the application's loop by its symbols.

| Phase | Connectors | Application loops | Agents | Main threads | Monitors | Idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Cold start | 55 | 20 | 15 | 5 | 4 | 1 |
| Load | 2 | 69 | 7 | 3 | 2 | 14 |
| Restart | 23 | 55 | 13 | 4 | 3 | 1 |

**Wrong guess:** that the loops do something unexpected in the restart. They carry the `replication` stream, which is most of the load's cost because each of its messages wakes a cold process.
No part of the rest exceeds 3%. The limit of the restart is 23,400 sessions at about 2.7 ms, with the failed dials and the map updates: 63 CPU-s, or 6 s on ten spare cores.

## Decisions

1. **Starts do not wake the cluster.** Each boot and each end of `connecting` went to all peers at once, so every daemon got four updates a second in a cold start, and four within 0.15 s of a restart.
   A first boot and the end of that flag now answer the next status. A restart goes to the subscribers in turn within 0.3 s, which merges its epochs. Up to 16 subscribers of a monitor still get either at once.
2. **The later daemon dials,** because it knows the address first. In a first start it does so without a delay. The benchmark starts 256 daemons at a time, so a delay of up to 2 s alone limited the cold start to 19 s.
3. **An update is applied in place.** The table has an array of hashes for its searches, and new rows are merged from the end. Known shared fields are not decoded again. An epoch that adds a row still moves the rows behind it.
4. **A session without an address ticks every 2 s** while it has no message, and not four times a second.
5. **A close gets no acks.** The peer woke for them, and ignored them.
6. **`StartupPacer` begins four handshakes at a time,** and counts the wait for a CPU toward the interval.
7. **`SaturationLimiter`** lets a light loop sleep for up to 48 ms while the run queues are long. `WakeupLimiter` needs an event every 6 ms, and most daemons of `storm-full` have one every 8.

## The cold start

`storm-full` on 32 cores, one run each. "Wait" is the time for which the virtual CPUs waited for the host, in the whole run. Rules 1 and 2 were switched at run time.

| Handshake | Variant | Time, s | CPU-s | Idle, % | Wait, s |
| --- | --- | ---: | ---: | ---: | ---: |
| libssl | Rules 2 and 3, dials spread over 1.35 s | 32.1 | 915 | 6 | 0 |
| | And rule 1 | 28.8 | 819 | 7 | 0 |
| | And no delay | 33.8 | 997 | 2 | 3 |
| Own, with the cheaper statuses and rule 4 | Spread over 1.35 s | 29.8 | 704 | 11 | 331 |
| | Spread over 0.5 s | 21.1 | 552 | 9 | 86 |
| | **No delay** | 17.9 | 503 | 7 | 34 |
| | No delay, and the earlier daemon waits 4 s instead of 2 | 20.4 | 558 | 6 | 161 |

The last four rows follow the host's load as much as their variant, so they show only that 19 s can be reached. Rules 3, 4 and 5 were not timed by themselves. Their tests count ticks and records.

**Wrong guess:** that dials without a delay would find warm caches. With both kinds of daemon in one cluster, the dialer's steps took 1,206 and 1,221 us. The cold side is the acceptor, which gets ten handshakes a second.

## The restart

450 daemons on 6 cores have the density of `storm-full`. The rate was raised by a quarter, one daemon sends all of `peak`, and 22 restart. Other work shared those cores. Three runs each, in turn.

| Variant | Recovery, s | Refused | Quiet p99 of `replication`, ms |
| --- | --- | --- | --- |
| Without rule 7 | 6.3, 7.1, 6.3 | 0, 33,435, 7,560 | 12, 18, 19 |
| 64 times the wait above 0.6 ms, at most 32 ms, at all times | 5.8, 5.6, 6.0 | 1,680, 501, 645 | 30, 39, 57 |
| 64 times the wait above 0.3 ms, at most 48 ms, at all times | 4.4, 4.5, 5.1 | 0, 0, 0 | 33, 47, 73 |
| In a later series, with more work beside it: without rule 7 | 7.2, 7.3, 9.8 | 23,642, 35,439, 48,093 | 28, 24, 206 |
| **The second law, but only for 5 s after waits of 3 ms** | 6.0, 5.0, 6.3 | 5,384, 0, 0 | 107, 56, 94 |

Two runs of the chosen form just before that series had 8.5 and 5.7 s, and refused 39,398 and 0. At all times, the long interval would also slow a caller that waits for each answer, on a host with a few CPU-bound
threads. So it needs long waits to start, and ends if the event rate halves. The price is the latency of light streams on an overloaded machine. **The chosen form has not run on 32 cores.**

Rule 6 took the connector of a restarted daemon from 142 to 119 ms of CPU time and from 460 to 263 wake-ups, with both versions in one cluster.

| Not kept | Result |
| --- | --- |
| A pace of 25 to 100 times the wait, or a limit of 7 s | With 25 and 40 times, `failover` recovered in 3.5 to 5.1 s instead of 2.0 to 3.4, and its worst second was no better |
| `DialThrottle` with a quarter of the answer's delay, and several dials for each wake-up | No change: 9.3 s for 185 handshakes at three times the load, and 80 to 89 s for 500 daemons on one core. The connector gets 1% of a core there |
| `WakeupLimiter` reacts to a saturation only from the third window | The reset's p99 of `replication` fell from 11-13 to 5-7 ms, but `peak` stayed at 10 to 15. In `failover`, one run was better and one worse |

## What stands in the way

- **No full-size restart was measured on a quiet host.** In all five runs, the host took 6 to 28% of the CPU time. The best one had no violation, recovered in 6.4 s, refused 124,500 writes and had 18 false verdicts.
  The others were overloaded before their fault. At 28%, with an early form of rule 7, I/O and standby threads took a third of the machine, and it did not recover within 30 s.
- **`failover`** had 32 to 84 ms in eight restarts with the old handshake, and 69 to 147 ms in another run. The 20 processes need 0.4 CPU-s to start, and their handshakes follow at once.
- **The reset** is a burst of 70 us for each session, a third of it the load generator's signals and closes. It fills the machine for 25 to 30 ms, in which the busiest loop has an equal share. 4.5 ms needs a third of that burst.
- **Hundreds of daemons on one core** ([bug 78](bug-078-dense-cold-start.md)) spend two thirds of it on ticks, probes and statuses, which are needed each second.
