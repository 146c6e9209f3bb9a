# One limit on handshakes

## Problem

Three rules paced a new process's first connections. `DialSpread` started them at random over 1.35 s, also on idle CPUs. `StartupPacer` spaced them in the first 5 s
after a restart, and `DialThrottle` when hundreds of daemons share a core. A restarted daemon needs about 0.3 s of CPU time for 200 peers, and took 1.4 s.

## Decision

A session's first dial starts at once, at the later process. `HandshakeLimit` lets two certificate dials run at a time. A dial loses its slot after 5 ms and eight of the
thread's waits for a CPU, so that a paused or distant peer holds up nothing. `StartupPacer` and `DialThrottle` are deleted.

**Wrong guess: that a limit on what is in progress suffices.** One handshake in progress keeps a thread runnable all the time, here or at the peer. Twenty restarted daemons so take
more cores than the machine has spare, and the scheduler puts the deficit on the busiest survivor. So a server leaves a gap after each handshake, in proportion to its waits for a CPU.
That is the idea of `StartupPacer`, inside the one limit.

`failover` with outages of 2 s: 400 daemons on 32 idle cores, of which 20 or 24 restart. Three runs with two restarts each. Cells are the worst second's p99 of the
surviving writes, in ms. No run had a violation, a false verdict or a refused write.

| Variant | Recovery, s | `replication` | `peak` | Cold start, s |
| --- | --- | --- | --- | --- |
| The three old rules, with pushed availability and libssl | 2.8 to 3.6 | 47 to 63 | 117 to 294 | 4.8 to 4.9 |
| Two slots, no gap | 1.5 to 1.7 | 44 to 73 | 294 to 705 | 5.0 to 5.2 |
| One slot, a gap of 10 waits | 2.4 to 2.9 | 38 to 48 | 48 to 243 | 5.7 to 5.8 |
| Two slots, a gap of 40 waits | 2.9 to 3.2 | 29 to 49 | 120 to 222 | 5.5 to 5.7 |

With any gap, the worst second is the first after the processes have started, and the later ones have at most 48 ms. Two slots are twice as fast as one on idle CPUs.
A client leaves no gap, because its application waits for each dial.

## What a limit cannot replace

**`DialSpread` remains for idle sessions that reconnect without certificates.** After such a fault, each of 400 processes has about ten of them. No limit within a process keeps
those 400 from running at once. `storm` on the same machine, `replication`/`peak`:

| Fault | Variant | All connected, s | Worst-second p99, ms |
| --- | --- | --- | --- |
| `drop_connections` | Spread over 1.35 s, six runs (kept) | 1.4 | 4 to 6 / 6 to 15 |
| | At once, one run | 0.15 | 12 / 18 |
| `mark_down_reset` | Spread over 1.35 s, three runs | 1.5 to 1.6 | 6 to 9 / 11 to 21 |
| | At once, four runs | 0.11 to 0.16 | 12 to 15 / 28 to 35 |

Nothing waits for an idle session, because its first message connects at once. So the p99 decides. A kept connection is now reopened over a twelfth of the old
spread, at the next tick. With 200 peers that takes up to 0.4 s on any machine, and misses the target of 0.1 s. Reopening at once took 37 ms on four cores.
One run with that delay had 0.39 s and 12/27 ms, so it has not been shown to restore the p99.

## What no pace solves

A later series ran the chosen form (two slots, 25 waits, at most 40 ms) and slower ones, on the same kind of machine. One run each. `zone-loss` had an outage of 2 s, after which
133 daemons restart. The slower forms also let a peer wait 7.6 s instead of 4 s before it dials an idle session itself. "Reacts at once" uses the latest wait instead of the mean.

| Workload | Gap | Recovery, s | `replication` | `peak` | Refused | Writes over 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| `zone-loss` | **25 waits, at most 40 ms** | 7.2 | 772 | 9,395 | 0 | 58,367 |
| | 25 waits, at most 70 ms | 8.1 | 688 | Refused | 27,852 | 67,402 |
| | 100 waits, at most 70 ms, reacts at once (two runs) | 8.1, 8.7 | 688, 755 | Refused | 13,770, 24,920 | 46,283, 56,397 |
| | The same, with the connector at nice +4 | 10.0 | 738 | Refused | 38,651 | 32,988 |
| | The same without nice, with `limit_wakeups` | 7.9 | 621 | Refused | 23,211 | 16,061 |
| `failover` | **25 waits, at most 40 ms** | 2.8, 3.5 | 47, 46 | 247, 277 | 0 | 0 |
| | 100 waits, at most 70 ms, reacts at once | 5.0, 5.9 | 46, 46 | 172, 105 | 0 | 0 |
| | The same with `limit_wakeups` | 4.7, 5.5 | 29, 33 | 88, 109 | 0 | 0 |
| `storm-full`, only its restart | 100 waits, at most 70 ms, reacts at once | 14.1 | 4,966 | Refused | 282,296 | 178,284 |

The runs with nice and with `limit_wakeups` in `zone-loss` had one false flag each. So did `storm-full`, which also had 12,832 slow reconnects and a cold start of 43 s. It was not run with the chosen form.

**`zone-loss` fails P3 with every variant,** as it did with the old rules once the handshake had returned to libssl. Release 0.5.1 has about 520/570 ms there. A slower pace only prolongs
the saturation, until `peak` is refused.

The estimate: 22,000 sessions at about 4.5 ms are 100 CPU-s, beside a load that leaves about 7 of 32 cores. That takes 14 s without a saturation, and a reconnect may take 10 s. This was not confirmed by a profile.
What should help is a restart without certificate handshakes. A much lower priority for them was not measured, because the load daemons already run at nice 15.
