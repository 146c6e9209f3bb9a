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
