# The worst second of a storm

## Problem

The target for `storm` is a p99 of 25 ms in the worst second. The baseline had 210 ms for the replication stream. Its two
peak daemons got 0.9 cores, needed more, and fell 2.5 s behind even between storms.

## Attempts

One run each on a 32-vCPU guest that ran nothing else. Each row includes those above it, unless it says "not kept". Cells are
the p99 in ms in the seconds of `mark_down`, `mark_down_reset` and `drop_connections`, or of the worst second. Repeats differ
by a factor of 2 to 4 for the peak stream, so only large steps are evidence.

| Change | Replication | Peak stream |
| --- | --- | --- |
| Baseline | 210 | 2,466 |
| IPsec-MB, polling on a CPU shortage, generator batches of 512 | 172 | 428 |
| Cheaper resumed handshakes, and idle dials spread over 200 ms ([handshake-cost.md](handshake-cost.md)) | 120 | 361 |
| Loops run as `SCHED_BATCH` | 97 | 285 |
| Keepalives read at the tick; no fixed interval for a busy loop (the host was overloaded) | 29, 168, 111 | 705, 403, 302 |
| The old port accepts for a while after a rebind | 12, 107, 103 | 50, 436, 319 |
| Idle dials spread over 360 ms, and followers wait longer (not kept: recovery passed 500 ms) | 12, 111, 51 | 201, 361, 90 |
| Idle dials between 60 and 300 ms; a peer's turn bounded by time; 512 KiB in a write turn | 13, 71, 78 and 10, 56, 29 | 51, 210, 29 and 31, 55, 21 |
| A scheduler slice of 0.3 ms for the handshake thread (not kept) | 8, 69, 56 and 7, 69, 50 | 20, 239, 120 and 39, 51, 25 |
| The handshake thread runs as `SCHED_BATCH` | 20, 60, 51 and 13, 53, 25 | 103, 122, 105 and 101, 78, 26 |
| Polling from a lateness of 170 us instead of 250 us | 12, 33, 27 and 13, 30, 25 | 73, 67, 28 and 107, 92, 14 |
| The same code with the unchanged workload file | 15, 58, 46; 13, 46, 24; 10, 30, 33 | 23, 80, 61; 28, 46, 15; 24, 44, 22 |

The four rows above the last used a copy of the workload with storms 4 s apart instead of 6 s. A run that was to separate the turn's
bound from the dial times was lost to an overloaded host (1,100 s of CPU wait in 110 s); it had no violation.

## Findings

- In `mark_down_reset`, peers dialed the old port until the map carried the new one, and backed off.
- A loop that had fallen behind gave each peer 32 events and 128 KiB a round. The peak daemon's busiest peer needs more than
  that once a round takes 4 ms, so its queue grew while the others were served. This was found by reading the code.
- The larger write turn is the likely cause of the rise of the replication p99 in `recovery` from 3.5 to 4.8 ms; the lower
  polling threshold is the other candidate. That target (3 times 0.7 ms) was missed before too. It was not profiled. The next
  thing to try is a small write turn on channels 1 to 3.

## What remains

A trace of every reconnect, on a machine that other work shared, put a waiting message's median delay at 36 to 44 ms: 1 ms in
the dial queue, 22 to 29 ms in the TCP and TLS handshake, and 4 to 5 ms in the session handshake. A target's handshake
thread used 0.4 ms of CPU for each handshake, and waited 1.8 to 2.1 ms for a core. About 75 of its 200 handshakes have a
waiting message, most of them in the first 100 ms, so one thread needs 30 ms for those alone. The trace was not obtained on
an idle machine, so the limit there is inferred: the storm adds 3 CPU-seconds within 0.4 s to a load of 20 cores.

Not tried: several handshake threads, and a second thread for a saturated loop's writes.

## Release 0.2.0 against 0.1.0

Worst-second p99 of the worse stream in ms, on 32 idle cores. The first three rows alternated.

| Seed | 9100 | 9101 | 9102 | 9103 | 9104 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `storm`, 0.1.0 | 71.3 | | 77.6 | | 37.7 |
| `storm` | 39.8 | 22.0 | 21.5 | 15.7 | 16.3 |
| `storm-rebind` | 30.4 | 24.1 | 32.5 | 35.7 | 46.1 |
| `storm`, every thread `SCHED_BATCH` | 57.7 (busy host) | 24.1 (busy host) | 22.5 | | |
| `storm-rebind`, likewise | 58.7 | | | | |

The target of 10 ms is missed. The second of a `mark_down` has 3 to 6 ms, that of `mark_down_reset` 15 to 26, that of `drop_connections` 14 to 40, and
that of `rebind_reset` 20 to 46. The worse stream is always `peak`; `replication` has 13 to 20 ms. Those seconds were not profiled. A message
now costs 64 us of CPU time, against 53 in 0.1.0, which leaves 9 spare cores for a storm instead of 13.

## Release 0.3.0: the second of a reset

The runs below use a copy of `storm` with its faults 3 s apart. Cells are p99 in ms, `replication`; `peak`.

Spreading idle reconnects over 2 s and probing idle sessions once in 20 s did not help this second: it stayed at 14 to 20; 31 to 52 in
three seeds on a 32-vCPU machine of family 25 (steal 0.3 to 3.7%).

A profile in 10 ms steps, on one of family 26, showed that the whole fault adds only about 0.2 CPU-s within 30 ms, and that 7 to 16% of
the CPU time is idle even then. By that roofline, with 10 spare cores, the backlog is at most 6 ms. The wait is longer, so the cause is
threads that queue behind each other while other CPUs are idle, and a small part of the burst may decide it. Removing one part showed which:

| Variant, one run each | Second of the reset |
| --- | --- |
| 0.2.0 | 8.9; 14.9 |
| Reconnects spread (two seeds) | 12.1; 13.9 and 11.3; 12.8 |
| The same with `SCHED_BATCH` for every thread | 12.8; 14.9 |
| The same without monitors, so without a map update | **2.9; 2.6** |
| With monitors, and a map update at once only where work waits for it (two seeds) | **4.5; 5.2** and **5.0; 5.0** |

With 5% of the daemons as targets, every daemon has a peer among them, so "only to a target's peers" still woke all 400, twice. Now only a
crash, a shutdown, a new incarnation, the daemon's own entry, or a verdict for a subscriber with a bad path goes at once. The rest rides on
the next status, so peers get a wrong mark-down and its end as one update. Other work ran on the machine during some of these runs; five
more that it visibly disturbed (quiet p99 of 8 to 23 ms) are left out.

Rejected without a run: delaying `CLOSE`. The peer would keep sending into the closed session, and more operations would end as `reset`.

## Release 0.3.0: the busiest daemon's wait

After the changes above, the worse stream was always `peak`. Each slow operation was logged, beside `perf record` of `sched_switch`,
`sched_waking` and CPU samples (Linux 7.3, 32 vCPUs).

- The slow operations are nearly all of the two busiest daemons, and 90% of them involve no target of the fault.
- A reset adds about 350 ms of CPU time within 25 ms, or 90 us for each of 4,000 sessions, spread over a flat profile: no symbol has over 20 ms.
  About 100 ms of it are the `close` calls and the signals of the 400 main threads. A `drop_connections` adds 6 to 8 cores for 100 ms.
  With 9 spare cores, the roofline of the reset is therefore 40 ms at nearly full CPU, however the work is ordered.
- In that time the busiest loop needs 85% of a CPU, and gets 20%: it is runnable for 32 of 45 ms. Loopback wakes a receiver on its sender's CPU,
  and the scheduler gives each of those threads an equal share. One loop stayed on one CPU for 85 ms, together with its own I/O threads, while 6 to 10 CPUs were idle.
- Locks matter less than I guessed. One trace had 14 ms of sleep behind a preempted thread, and the others under 2 ms.
- With sender threads, a preempted sender's rate falls below the threshold of `record_caller_send`. It then writes by itself, wakes a peer, and is
  preempted again. With 7 cores taken by other work, that lasted for seconds (p99 0.7 s), and the daemon used only 0.74 cores.

Each row is one run with four resets and three drops, 2 s apart. Cells are the mean of the faults' p99 in ms, `replication`; `peak`. Steal is at most 1.5%.

| Seed | Variant | Reset | Drop | Quiet |
| --- | --- | --- | --- | --- |
| 9303 | None (two runs) | 4.7; 6.7 and 4.1; 7.6 | 4.2; 9.3 and 4.2; 7.2 | 1.3; 1.9 and 1.1; 1.5 |
| | No I/O threads | 4.8; 19.8 | 4.4; 35.3 | 1.8; 6.8 |
| | I/O threads as `SCHED_BATCH` | 4.1; 5.9 | 4.0; 8.0 | 1.2; 1.6 |
| | I/O threads kept off the loop's CPU ("affinity") | 4.3; 6.7 | 4.3; 9.2 | 1.5; 2.1 |
| | The same, and each on its own CPUs | 4.3; 6.1 | 4.5; 7.5 | 1.1; 1.5 |
| | Affinity, and a preempted loop migrates itself | 4.3; 9.6 | 4.3; 11.0 | 1.2; 1.6 |
| | Affinity, and loops as `SCHED_BATCH` | 4.3; 6.2 | 4.5; 7.1 | 1.2; 1.5 |
| | Affinity, and slices of 200 us for every loop | 2.8; 7.8 | 2.8; 4.5 | 1.2; 1.5 |
| | Affinity, and slices of 200 us for busy loops | 4.4; 4.8 | 3.8; 6.6 | 1.1; 1.4 |
| | Affinity, 300 us for busy loops and 10 ms for the others | 3.8; 4.4 | 4.1; 4.9 | 1.1; 1.3 |
| 9305 | None | 4.2; 10.9 | 5.5; 11.7 | 2.0; 3.4 |
| | **200 us while a loop has I/O threads** | 4.7; 10.8 | 4.4; 7.7 | 1.8; 2.6 |
| | And observers redial within 150 ms, not 25 | 4.2; 11.9 | 3.9; 6.9 | 1.4; 2.2 |
| | Both, and 1 ms for the other loops | 3.2; 10.4 | 3.2; 8.8 | 1.5; 2.2 |
| | Both, and 10 ms for the other loops | 3.6; 8.9 | 3.8; 8.8 | 1.2; 1.6 |
| | Both, and the connector not as `SCHED_BATCH` | 4.3; 9.2 | 4.4; 7.7 | 1.4; 1.9 |
| 9305, sender threads | None | 4.7; 13.5 | 5.0; 16.8 | 1.6; 2.5 |
| | **Short slices, and senders queue while I/O threads exist** | 5.0; 11.1 | 4.4; 19.3 | 1.3; 1.9 |
| | Short slices and slower observers | 4.3; 12.8 | 4.3; 10.6 | 1.4; 1.8 |
| | All three | 4.2; 9.6 | 4.4; 10.9 | 1.4; 1.9 |
| | All three, and loops as `SCHED_BATCH` | 3.9; 8.9 | 4.3; 8.5 | 1.2; 1.4 |

The bold rows are kept. Single faults of one variant differ by a factor of 2, so only large differences count. Twelve more runs had 1 to 24% steal, and
about ten had other work beside them; they are left out. `mesh` at 2.75 times its rate cost 33.5 to 33.8 us a message with and without short slices.

- Slower observers gain about a tenth, which is within the noise, and would delay the detection of a crash in an idle cluster.
- Affinity showed no gain, and would override the operator's.
- Short slices for every loop help `replication`, but 40% more operations ended as `reset` (216 against 154, the means of 6 and 9 runs), and sender
  threads then wait behind the loops. A slice in proportion to each loop's gap between events did no better.
- Long slices or `SCHED_BATCH` for the other loops would make them wait behind CPU-bound application threads.
- Only a higher weight would give the busiest loop its CPU. That needs a privilege, and the priority is the operator's choice.

## Release 0.3.0: CPU for each message

`storm` without faults, 0.2.0's library, family 25, three alternating runs each, steal at most 0.2%. Each row is one change by itself.

| Variant | CPU, us a message |
| --- | --- |
| 0.2.0 | 65.2, 58.8, 58.0 |
| Bare `tcp` | 42.4, 39.9, 39.8 |
| `SCHED_BATCH` | 55.2, 50.1, 51.6 |
| Profile-guided optimization with LTO | 53.5, 54.0, 51.1 |
| No address space randomization | 53.8, 53.2, 52.7 |
| LTO | 60.2, 60.4, 58.5 |
| Huge pages for the heap | 60.2, 59.6, 59.3 |

The kernel's time is the same for both transports (52,300 and 53,300 samples). The whole excess is in user space (39,500 against 20,200), and no
function has more than 5% of that. A daemon wakes on a core that last ran another process, so its cost follows the branches and code
pages that it touches: equal addresses in all processes, or a packed layout, each save 9%, and a data TLB with more reach saves nothing.
Neither is shipped. The first gives up a defence, and the second needs a training run in every user's build. `-Os` (62.3 against 58.7) and
`-fno-plt` with a static libstdc++ (58.8) gave nothing, in one clean run each on family 26.

On the new library, `SCHED_BATCH` saved 3 to 5% (65.2, 65.5, 64.9 against 67.5, 67.6, 67.1), and the second of the reset was no better. So the
main number does not need it, and it is the option `batch_scheduling`. It was not measured beside CPU-bound application threads.

The limit on bulk reads stays. By itself it took the replication p99 of `recovery` from 2.16, 2.36 and 2.82 ms to 1.87, 2.03 and 2.10.

## Release 0.3.0 against 0.2.0

32 vCPUs of family 25, default settings, alternating runs. 0.2.0 is ce9c69e with the current harness. No run had a violation or a false mark-down, and
only `client-write-4m` had refused operations. Times are in ms, and pairs are `replication`/`peak`.

The storms, on 9bfbd34. The three faults' cells are their worst-second p99, in the file's order; the second is the reset.

| Workload | Seed | Release | Fault 1 | Fault 2 | Fault 3 | Quiet p99 | Recovery | CPU, us | `reset` | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `storm` | 9300 | 0.2.0 | 4.33/10.5 | 29.9/35.7 | 13.6/46.1 | 3.41/4.85 | 168 | 64.3 | 58 | 6.3 |
|  | 9300 | 0.3.0 | 4.06/5.77 | 4.46/11 | 5.64/13.9 | 2.69/4.13 | 1609 | 66.4 | 25 | 4.6 |
|  | 9301 | 0.2.0 | 2.42/6.95 | 14.9/26.7 | 9.7/16.8 | 1.54/2.62 | 127 | 64.1 | 63 | 0.7 |
|  | 9301 | 0.3.0 | 2.03/3.6 | 4.59/12.6 | 4.46/6.42 | 1.9/3.41 | 1628 | 65.6 | 63 | 1.4 |
|  | 9302 | 0.2.0 | 3.28/4.46 | 16/23.6 | 9.44/64 | 1.31/1.87 | 127 | 64.0 | 66 | 0.6 |
|  | 9302 | 0.3.0 | 2.03/3.87 | 9.18/16.5 | 16/151 | 6.03/10.5 | 1610 | 65.8 | 75 | 7.1 |
|  | 9303 | 0.2.0 | 3.34/11.8 | 15.2/17.8 | 12.3/18.4 | 1.74/3.28 | 146 | 65.7 | 52 | 0.6 |
|  | 9303 | 0.3.0 | 1.61/3.74 | 4.46/11.3 | 5.9/20.4 | 1.64/3.21 | 1623 | 66.8 | 31 | 0.3 |
|  | 9304 | 0.2.0 | 1.54/5.77 | 17.3/35.7 | 12.8/19.4 | 1.11/1.44 | 126 | 62.0 | 25 | 0.1 |
|  | 9304 | 0.3.0 | 1.25/1.77 | 4.33/9.7 | 5.11/9.44 | 1.18/1.54 | 1617 | 64.8 | 32 | 0.1 |
| `storm-rebind` | 9300 | 0.2.0 | 5.64/13.9 | 18.9/22 | 5.5/21.5 | 2.16/3.54 | 343 | 65.3 | 48 | 2.5 |
|  | 9300 | 0.3.0 | 2/4 | 5.9/12.3 | 2.69/4.33 | 2/3.54 | 1634 | 66.6 | 41 | 1.3 |
|  | 9301 | 0.2.0 | 5.64/8.38 | 16/24.6 | 8.26/12.8 | 1.67/2.75 | 405 | 65.4 | 53 | 1.1 |
|  | 9301 | 0.3.0 | 2.16/4.33 | 6.03/14.4 | 2.29/4.46 | 1.7/3.02 | 1521 | 66.0 | 46 | 0.6 |
|  | 9302 | 0.2.0 | 4.98/21.5 | 16.3/45.1 | 5.9/23.6 | 1.51/2.23 | 304 | 64.9 | 58 | 1.1 |
|  | 9302 | 0.3.0 | 5.64/11.5 | 8.65/14.9 | 34.6/64 | 16.3/32.5 | 1665 | 64.8 | 36 | 8.8 |
|  | 9303 | 0.2.0 | 7.73/24.6 | 17.8/31.5 | 6.03/12.8 | 1.54/2.75 | 333 | 65.2 | 66 | 0.3 |
|  | 9303 | 0.3.0 | 2.16/4.59 | 5.5/19.9 | 2/3.8 | 1.51/2.95 | 1605 | 67.2 | 50 | 0.2 |
|  | 9304 | 0.2.0 | 4.72/16.5 | 14.2/8.91 | 4.72/13.9 | 1.08/1.38 | 304 | 62.2 | 44 | 0.1 |
|  | 9304 | 0.3.0 | 1.41/2.03 | 4.59/10.5 | 1.41/1.97 | 1.15/1.54 | 1597 | 65.1 | 55 | 0.1 |
| `storm-threads` | 9300 | 0.2.0 | 4.19/43 | 20.4/105 | 16.5/94.4 | 4.19/16.5 | 184 | 69.2 | 128 | 6.1 |
|  | 9300 | 0.3.0 | 2.69/5.11 | 7.08/38.8 | 6.55/44 | 2.75/5.24 | 1595 | 71.1 | 68 | 2.2 |
|  | 9301 | 0.2.0 | 4.19/15.2 | 17.8/57.7 | 17.3/73.4 | 3.34/9.44 | 151 | 70.3 | 257 | 3.6 |
|  | 9301 | 0.3.0 | 1.93/3.54 | 5.11/14.7 | 6.16/22.5 | 2.1/3.93 | 1620 | 70.6 | 66 | 0.8 |
|  | 9302 | 0.2.0 | 2.69/13.1 | 31.5/81.8 | 75.5/277 | 264/453 | 389 | 70.1 | 164 | 3.3 |
|  | 9302 | 0.3.0 | 2.82/6.03 | 7.73/24.6 | 5.77/83.9 | 2.75/5.24 | 1592 | 72.2 | 82 | 1.1 |
|  | 9303 | 0.2.0 | 2.56/9.7 | 16.8/64 | 18.4/88.1 | 1.54/4.19 | 179 | 71.3 | 74 | 0.5 |
|  | 9303 | 0.3.0 | 1.8/3.21 | 5.64/11.5 | 5.5/14.2 | 1.67/3.08 | 1607 | 71.2 | 54 | 0.1 |
|  | 9304 | 0.2.0 | 2.36/13.6 | 16.3/56.6 | 14.4/69.2 | 1.15/1.9 | 167 | 69.1 | 73 | 0.1 |
|  | 9304 | 0.3.0 | 1.44/2.06 | 4.85/14.4 | 5.37/16.8 | 1.31/1.87 | 1599 | 70.0 | 40 | 0.0 |

The worst second of 0.2.0's `storm-threads` with seed 9302 came after its faults: 436/621.

The rest is on e0bcaef, with seeds 9310, 9311 and 9312, and at most 0.4% steal time. `storm` without faults lasts 5 s, and the other steady loads 3 s.

| Measure | 0.2.0 | 0.3.0 | `tcp` |
| --- | --- | --- | --- |
| `failover`: worst-second p99, always at a restart | 503/554, 461/403, 453/453 | 310/201, 294/755, 294/260 | |
| The same within 3 s of a crash, worse stream | 88, 58, 66 | 44, 41, 43 | |
| Slowest detection | 188, 193, 188 | 120, 127, 130 | |
| Slowest recovery | 979, 954, 900 | 1618, 1571, 1695 | |
| Healthy p99 | 16/132, 13.6/36.7, 14.2/64 | 12.6/69.2, 10.2/46.1, 11.8/101 | |
| Its worst second | 39.8/361, 33/65, 29.9/164 | 56.6/197, 45.1/180, 64/210 | |
| `crash`: healthy p99 | 14.7/79.7, 13.9/73.4, 13.6/172 | 10.2/96.5, 10.7/69.2, 10.5/90.2 | |
| Its worst second, always at a restart | 36.7/277, 39.8/206, 39.8/361 | 52.4/247, 61.9/302, 48.2/264 | |
| Slowest detection | 164, 197, 190 | 158, 146, 148 | |
| `reset` operations | 38016, 32415, 38943 | 34355, 31292, 37964 | |
| `storm` without faults: CPU, us | 62.2, 63.7, 59.2 | 65.7, 63.8, 64.2 | 43.0, 41.6, 42.4 |
| p99 | 1.11/1.44, 1.28/1.93, 1.03/1.28 | 3.28/3.74, 1.18/1.67, 1.18/1.54 | 0.74/1.54, 0.72/1.9, 0.72/1.48 |
| `mesh`: p99 | 1.05, 1.18, 1.02 | 1.25, 1.15, 1.18 | |
| At 2.4 times its rate | 5.24, 5.5, 4.72 | 7.08, 4.98, 6.29 | 3.74, 2.49, 2.49 |
| Maximum messages/s, seed 9312 | | 835,000 | 1,037,000 |
| `peak`: p99; cores | 1.0, 0.85, 0.92; 0.96, 0.92, 0.94 | 0.85, 0.87, 0.67; 0.95, 0.98, 0.93 | |
| `recovery`: replication p99; GB/s | 3.28, 2.56, 2.36; 4.02, 4.91, 4.57 | 3.21, 2.69, 2.62; 3.98, 4.67, 4.52 | |

One run each, of 0.3.0 only:

- `client-write-4m`, writes/s in each 5 s and the admitted p99. At 0.5 times its rate: 747, 760, 761, 761 and 71. At its rate: 1066, 1155, 1149, 1173
  and 1275, with 7,319 refused. At 3 times: 1030, 1062, 1093, 1115 and 1879, with 68,597 refused.
- `storm-overlap`: healthy writes waited up to 609/938, and the monitors' logs show only the first election. **Its `drop_connections` has
  `recovered` false**, which [the audit](audit-0.3.0.md#a-fault-that-was-reported-as-not-recovered) explains. The other two faults recovered in 1861 and 1466.
- `storm-full`: a cold start of 28.6 s, and a recovery from the restart of 6.3 s, in which healthy writes waited up to 1412/5383.

## Release 0.3.0: the final figures

1088ecc against 0.2.0, alternating, on 32 vCPUs, with the notation of the last section. Steal time was at most 0.1%, unless stated. No run had a violation
or a false mark-down, and only `client-write-4m` had refused operations. In every storm, the worst second was that of a fault.

| Workload | Seed | Release | Fault 1 | Fault 2 | Fault 3 | Quiet p99 | Recovery | CPU, us | `reset` | Cold start, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `storm` | 9400 | 0.2.0 | 1.64/4.06 | 9.7/7.6 | 9.96/24.6 | 1.08/1.41 | 124 | 62.6 | 38 | 3.9 |
|  | 9400 | 0.3.0 | 1.03/1.25 | 2.23/3.74 | 3.47/8.26 | 1.03/1.21 | 1559 | 57.8 | 22 | 4.1 |
|  | 9401 | 0.2.0 | 1.61/2.1 | 10.5/9.44 | 11/12.1 | 1.05/1.31 | 120 | 60.7 | 47 | 3.8 |
|  | 9401 | 0.3.0 | 1.03/1.21 | 2.88/5.37 | 3.41/5.37 | 1.05/1.21 | 1590 | 58.5 | 38 | 4.1 |
|  | 9402 | 0.2.0 | 1.93/3.08 | 12.6/8 | 12.6/13.1 | 1.05/1.31 | 125 | 60.7 | 47 | 3.9 |
|  | 9402 | 0.3.0 | 1.08/1.25 | 3.02/7.08 | 3.8/6.03 | 1.05/1.25 | 1605 | 59.2 | 32 | 4.2 |
|  | 9403 | 0.2.0 | 1.8/2.88 | 12.3/8.65 | 12.8/9.96 | 1.05/1.31 | 121 | 61.1 | 52 | 3.9 |
|  | 9403 | 0.3.0 | 1.05/1.25 | 2.95/4.59 | 3.87/9.96 | 1.03/1.21 | 1579 | 58.1 | 17 | 4.1 |
|  | 9404 | 0.2.0 | 1.44/2.62 | 14.7/15.2 | 10.5/8.65 | 1.03/1.28 | 123 | 59.9 | 52 | 3.7 |
|  | 9404 | 0.3.0 | 1.03/1.21 | 2.56/6.29 | 3.8/5.77 | 1.03/1.21 | 1567 | 58.2 | 26 | 4.1 |
| `storm-rebind` | 9400 | 0.2.0 | 3.6/6.42 | 14.7/12.6 | 4.33/14.4 | 1.03/1.31 | 268 | 60.9 | 42 | 3.7 |
|  | 9400 | 0.3.0 | 1.18/1.48 | 3.34/10.7 | 1.15/1.44 | 1.03/1.21 | 1551 | 59.5 | 35 | 3.9 |
|  | 9401 | 0.2.0 | 5.64/11.3 | 13.6/26.2 | 4.33/11.8 | 1.05/1.34 | 280 | 61.3 | 71 | 3.9 |
|  | 9401 | 0.3.0 | 1.11/1.44 | 6.03/11.8 | 1.15/1.41 | 1.02/1.18 | 1571 | 58.7 | 44 | 4.2 |
|  | 9402 | 0.2.0 | 3.34/12.6 | 14.9/20.4 | 3.74/21.5 | 1.02/1.28 | 264 | 60.4 | 42 | 3.7 |
|  | 9402 | 0.3.0 | 1.15/1.48 | 4.46/10.2 | 1.15/1.44 | 1.02/1.21 | 1594 | 59.1 | 32 | 4.2 |
|  | 9403 | 0.2.0 | 4.85/16 | 15.2/37.7 | 3.87/6.42 | 1.03/1.28 | 283 | 60.7 | 50 | 3.7 |
|  | 9403 | 0.3.0 | 1.15/1.41 | 4.98/12.1 | 1.15/1.44 | 1.03/1.21 | 1610 | 59.7 | 31 | 4.2 |
|  | 9404 | 0.2.0 | 4.85/18.9 | 16.7/23.1 | 3.87/16.5 | 1.03/1.28 | 286 | 60.2 | 56 | 3.8 |
|  | 9404 | 0.3.0 | 1.11/1.38 | 5.24/4.06 | 1.11/1.31 | 1.02/1.18 | 1664 | 58.1 | 43 | 3.9 |
| `storm-threads` | 9400 | 0.2.0 | 1.97/6.16 | 11.8/32 | 11/47.2 | 1.08/1.64 | 121 | 67.1 | 103 | 4.1 |
|  | 9400 | 0.3.0 | 1.18/1.38 | 4.33/6.55 | 4.13/10.7 | 1.15/1.38 | 1600 | 66.4 | 39 | 3.8 |
|  | 9401 | 0.2.0 | 1.9/7.73 | 14.2/19.4 | 13.9/40.9 | 1.08/1.64 | 142 | 67.8 | 106 | 4.1 |
|  | 9401 | 0.3.0 | 1.15/1.41 | 3.47/8.39 | 4.06/9.18 | 1.15/1.38 | 1609 | 66.9 | 67 | 4.0 |
|  | 9402 | 0.2.0 | 1.74/5.24 | 14.2/27.8 | 9.96/25.2 | 1.08/1.7 | 126 | 67.8 | 80 | 3.7 |
|  | 9402 | 0.3.0 | 1.18/1.38 | 3.54/6.55 | 3.93/8.37 | 1.15/1.38 | 1616 | 66.5 | 43 | 4.0 |
|  | 9403 | 0.2.0 | 1.51/6.55 | 14.9/51.4 | 12.8/34.6 | 1.05/1.51 | 136 | 67.2 | 80 | 3.6 |
|  | 9403 | 0.3.0 | 1.15/1.41 | 4.46/3.34 | 4.19/11.8 | 1.11/1.34 | 1570 | 65.0 | 38 | 4.3 |
|  | 9404 | 0.2.0 | 1.34/4.06 | 10.5/32.5 | 10.2/35.7 | 1.03/1.48 | 117 | 66.4 | 80 | 3.4 |
|  | 9404 | 0.3.0 | 1.15/1.44 | 3.47/7.34 | 3.6/6.55 | 1.11/1.38 | 1620 | 65.3 | 55 | 3.9 |

Seeds 9400, 9401 and 9402:

| Measure | 0.2.0 | 0.3.0 | `tcp` |
| --- | --- | --- | --- |
| `failover`: worst-second p99, always at the second restart | 419/336, 428/738, 445/394 | 239/206, 268/990, 243/264 | |
| The same within 3 s of a crash, worse stream | 101, 92, 80 | 20, 18, 41 | |
| Slowest detection | 190, 201, 188 | 81, 79, 76 | |
| Slowest recovery | 877, 864, 920 | 1610, 1661, 1660 | |
| Healthy p99 | 14.2/36.7, 13.4/57.7, 13.4/45.1 | 7.6/71.3, 8.65/69.2, 10.7/103 | |
| Its worst second | 36.7/83.9, 34.6/130, 33.5/151 | 41.9/180, 58.7/176, 57.7/264 | |
| `crash`: healthy p99 | 13.9/132, 13.1/28.8, 17.3/197 | 9.96/46.1, 7.86/92.3, 13.4/168 | |
| Its worst second | 46.1/344, 36.7/81.8, 56.6/285 | 71.3/172, 51.4/189, 71.3/285 | |
| Slowest detection | 183, 193, 180 | 77, 81, 84 | |
| `reset` operations | 37134, 29496, 38810 | 34244, 28366, 35829 | |
| `storm` without faults: CPU, us | 66.8, 66.4, 66.1 | 64.8, 65.2, 64.9 | 45.1, 38.8, 50.4 |
| p99 | 1.38/1.87, 1.61/1.93, 1.41/1.8 | 1.28/1.51, 1.48/1.67, 1.31/1.57 | 0.9/1.61, 0.64/0.89, 1.05/2.95 |
| `mesh` at 2.4 times its rate: p99 | 11.5, 10.5, 23.6 | 9.18, 9.96, 34.6 | 8, 10.7, 9.96 |
| CPU, us | 39.4, 39.7, 38.2 | 38.6, 38.8, 37.2 | 39.0, 38.1, 38.1 |
| `peak` with 4 sender threads: cores | 1.75, 1.76, 1.67 | 1.55, 1.62, 1.46 | |
| p99 | 1.93, 1.97, 1.83 | 1.18, 1.31, 0.98 | |
| p99 at 4 times the rate | 6.03, 5.77, 12.1 | 1.97, 3.8, 3.54 | |

Seed 9400, 0.3.0 only:

- `storm-overlap`: **healthy writes waited up to 22945/23072**, and the quiet p99 was 98.6/15838. The faults recovered in 4481, 1451 and 1530. It was not profiled,
  and 0.2.0 did not run with this seed. The earlier run had 609/938.
- `storm-full`: a cold start of 29.6 s, and a recovery from the restart of 6.3 s, in which healthy writes waited up to 2347/5400. Resident memory peaked at 38 MiB in
  a daemon and 51 in a monitor.
- `pause-saturated` on two cores: a recovery of 3997.
- The maximum rate of `mixed-large` gave no ratio, because of steal time: 207,000 messages/s twice (18 and 17%), and with `tcp` 235,000 (25%) and 610,000 (0.6%).

Shortly before 1088ecc:

- `client-write-4m` on fb290f9, at 0.5, 1 and 3 times its rate. With 0.3 to 1.1% steal time, the worst and best 5 s had 730-769, 1016-1051 and 972-1021 writes/s, the admitted
  p99 was 69, 1309 and 1879, and 0, 9,318 and 69,979 were refused. With 12 to 17%: 730-769, 683-880 and 851-890; 554, 1711 and 2282; 0, 13,843 and 72,523.
- The isolation matrix: 26 cases on fb290f9 (6% steal time) and 41 on ac5db7f (none), which cover all 60. All 67 runs met their targets. The least margin was with
  100 clients of 4 MiB and no retry: 1.03 s, against 0.21.
- `storm` on ac5db7f, seed 9390, with 3.7% steal time: 2.69/3.8, 7.86/18.9 and 12.6/29.9.

## Release 0.5.0: the second of a reset

On 32 cores, `mark_down` has 1.5; 2.4 ms against a quiet 1.4; 1.9 (`replication`; `peak`). **`mark_down_reset` misses three times that,** with 11.8; 15.2 ms.

`WakeupLimiter` polls at 6 ms after one saturated window, which is after a reset's burst has ended. Each row is one run of seed 11 with two resets and one drop.

| Variant | Reset | Reset | Drop | A restart in `failover` |
| --- | --- | --- | --- | --- |
| Unchanged | 12.3; 15.5 | 12.6; 11.5 | 11.5; 11.5 | 109, 82 |
| Without that rule | 7.3; 8.0 | 5.5; 14.9 | 5.1; 7.1 | 128, 147 |
| 1.5 ms after the first window, and a lifetime of one window | 8.3; 11.8 | 6.8; 15.7 | 5.0; 12.8 | 120, 103 |
| Only from the second window | 9.2; 16.8 | 6.7; 13.1 | 5.0; 16.0 | 71, 80, with another pace |

The rule doubles the wait of `replication`. But no variant brings `peak` to the target, and the restart needs the rule, so it stays. The limit is the one that release 0.3.0 found: the burst of 350 ms of CPU time, and the busiest loop's equal share.
