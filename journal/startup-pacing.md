# Handshakes in the spare CPU time

## Problem

In `failover`, the surviving writes of `peak` waited 132 to 327 ms in the second of the restart, against a target of 80 ms. None of them went to a restarted daemon.

Half of that workload on 10 cores, which its load keeps 70% busy, shows the cause. The `peak` daemon's loop needs 75% of a core. For 1.5 s after the restart, the
connectors took 4.7 cores, no core was idle, and that loop got 20 to 25%. The 200 other loops need little, so they got all of it. A fair scheduler
puts the whole deficit on the thread that needs the most.

The restarted daemons could not slow that down: their peers dialed 95% of the sessions, each peer only ten.

## Decision

1. **The new process dials.** After a peer's restart, an idle session waits about 4 s, and a waiting message still dials at once.
2. **`StartupPacer`** spaces the new process's certificate handshakes by 40 times its wait for a CPU. It plans none later than 5 s after the start, so a starved machine is not slowed.
3. The parity of the two names decides who dials a first connection. With the order of names, the last daemon had nothing to dial for 1.5 s.
4. **`WakeupLimiter` reacts within one window** to a mean wait above 0.6 ms. The start of the processes, at 26 ms each, and the map's update saturate the CPUs for 0.2 s, whatever the pace.

## Measurements

Cells are the worst-second p99 of `peak` in ms, for each of two restarts of 11 of 204 daemons. The machine's other cores were compiling. These runs paced only dials, by 60 times the wait and for 3.5 s.

| Variant | Runs | Recovery, s |
| --- | --- | --- |
| Before | 419, 453; 1,169, 411 | 1.6 |
| Rules 1 to 3 | 46, 103 | 3.4 to 4.1 |
| The same with `batch_scheduling` | 56, 82 | |
| Rule 4 too, at 0.3 ms | 78, 56 | |
| Rule 4 too, at 0.6 ms (chosen) | 34, 41; 44, 63; 103, 49 | 3.4 to 4.1 |

The cost: on a busy machine, a restarted daemon takes traffic about 2 s later, and its own first messages wait longer for their connections.

On 32 quiet cores, the whole workload had 51 to 101 ms, and the restarted daemons' own writes waited 0.5 to 2 s.

## The return of a zone

A third of the daemons restart together. On 32 cores, `peak` then waited 4.2 s and was refused. At half size on 11 cores, the 11,900 handshakes need 42 CPU-s, with 4 cores to spare.
A count of all attempts found almost no waste. The limit of 3.5 s forced a saturation, the peers' idle dials after 4 s were not paced, and the `connecting` flag timed out after 5 s.

So the answers to servers are paced too, the flag's timeout counts from the last progress, and longer limits were tried.

| Half size, one run each | Limit of 3.5 s | Limit of 7 s |
| --- | --- | --- |
| The zone's return: `peak`, ms | 7,382 | 2,812 with a limit of 8 s. Refused with 7 s, beside other processes |
| 50 of 1,000 daemons restart on 16 cores: slowest healthy write, ms | Refused; 2,690 on release 0.4.0 | 220 |
| Their recovery, s | 5.3; 3.6 on release 0.4.0 | 5.4 to 7.4 |

The limit is 5 s. On two-core virtual machines, 12 restarted daemons need up to 7.3 s at full CPU load, so a limit of 7 s would take P3's slack, without reaching the zone's target.
With it, half of `failover` had 67, 47; 40, 36 ms and recovered in 2.4 to 3.4 s. The zone's return was not measured with it.

**The return of a zone still needs more CPU time than such a machine has.** Hosts that share no CPUs with the returning daemons spend 0.1 s for each of their own daemons.

**Wrong guess:** that pacing a first start costs nothing. A cold start of those 1,000 daemons took 29 and 35 s with the two limits, against 24 s on release 0.4.0.
So only a process whose data directory has an earlier incarnation is paced. That cold start then took 28.1 and 27.7 s, against 25.7 s.

| Not built | Why |
| --- | --- |
| Handshakes on a `SCHED_IDLE` thread | An unprivileged thread cannot leave that policy. Beside busy threads it would hold OpenSSL's locks for seconds |
| A fixed, wider window | It would also slow a restart on an idle machine |

## On 32 quiet cores

Surviving writes' worst-second p99 of the worse stream, in ms. Each pair is the run's two faults.

| Commit; seeds | `failover` | `power-loss` (host, rack) | `zone-loss` |
| --- | --- | --- | --- |
| 5c9ef831, before pacing; 7501 to 7503 | 134, 218; 88, 327; 180, 252 | 99, 554 | 1,555 refused |
| 6aa0ac2f; 7521 to 7523 | 51, 82; 88, 101; 82, 99 | 48, 285; 51, 172; 61, 176 | 4,229 refused |
| 7cfdb2b9; 7541 to 7543 | 45, 57; 84, 84; 39, 25 | | |
| 267fb7c, alternating with that | 138, 264; 164, 277; 134, 86 | | |

One run of 9087a9c6 lost about a quarter of its CPU time to the host. `failover` then took 176 and 247 ms, no `slow` daemon had a complete verdict, and `zone-loss` refused 38,042 writes of `peak`.
In another such run, `storm-full` refused nearly all of `peak`, and `storm-overlap` two thirds.
On quiet cores (7cfdb2b9, seed 7541), `storm-overlap` had no violation but refused 21,409 writes. 267fb7c refused none, and had 4,977 violations.

## The recovery time, and what remains of the wait

32 cores, with copies of the workloads that have outages of 2 and 7 s. Each row is one run, and `failover` has two restarts in it. Waits are the worse stream's, in ms.

| `failover`, seed 11 | Wait | Recovery, s |
| --- | --- | --- |
| Before: 40 times the wait (two runs) | 99, 107; 76, 23 | 3.4, 3.8; 3.1, 3.0 |
| The connector at nice +4 | 101, 45 | 3.9, 4.2 |
| The same without pacing | 90, 29 | 2.2, 2.2 |
| The connector as `SCHED_IDLE`, without pacing | 66, 94 | 2.6, 2.9 |
| All dials in the first part of the window; 20 times, and polling only from the second saturated window | 71, 80 | 2.3, 2.5 |
| **All dials in the first part; 10 times** (two runs) | 90, 69; 109, 82 | 1.8, 1.9; 1.9, 1.9 |
| The same without log lines | 78, 76 | 1.7, 1.7 |
| The same with log lines, and without rule 4 | 128, 147 | 1.9, 2.1 |

The pace decides the recovery, and not the wait. The second of the crash has 20 to 84 ms, and the seconds of the handshakes under 25 ms. **The wait is in the first 0.15 s of the restart, and misses 80 ms
in about half of the restarts.** The busiest loop was then runnable, and got almost no CPU time for 80 to 160 ms. Each of the 20 processes needs 25 ms to start, on the machine that also runs the survivors:
22% for the TLS context, 18% for issuing its certificate, and 12% for dynamic linking. No part is large enough to decide the target. On 25 machines, a restart had no higher p99 than a quiet second.

| `zone-loss` | Seed | Wait at the return | Recovery, s | Refused |
| --- | --- | --- | --- | --- |
| Before | 11; 7521 | 587; 1,074 | 5.5; 5.8 | 0 |
| A limit of 8 s | 11 | 529 | 7.6 | 10,487 |
| A limit of 7 s, at nice +4 | 11 | 529 | 7.5 | 1,849 |
| `SCHED_IDLE`, without pacing | 11 | 478 | 9.1 | 7,354 |
| Nice +4, without pacing | 12 | 3,154 | 4.8 | 0 |
| **Chosen** | 7521 | 872 | 5.1 | 0 |

With the limit of 5 s, none of nine runs refused a write, and the longest wait was 1,107 ms. The refusals of the slower variants were not among the survivors' writes: a restarted `peak` daemon waits longer for its own sessions.
The machine has 1 to 3 idle cores during the return. Where it has none, as on 16 cores beside other work, the busiest loop gets 5% of a core, and its writes wait for seconds. With the final code there, one of two runs still refused 4,341 writes.

**Wrong guess:** that a lower priority for the handshakes would replace pacing. The load daemons already run at nice 15, so +4 is all that remains, and `SCHED_IDLE` starves the handshakes.
