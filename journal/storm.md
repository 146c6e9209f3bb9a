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
