# Limiting wake-ups

## Problem

At 200 peers, waking the receiver is the largest cost of a message: 42% of the hot daemon's profile in `peak` is
`sock_def_readable` waking a thread on another virtual CPU. The baseline saturated 32 cores at about 600,000 messages/s
of `mesh`; bare TCP at about 930,000.

## Options

`mesh` for 5 s on an idle 32-core virtual machine, one run each. Cells are CPU us for each message, and p99 in ms.

| Design | 321,000/s | 805,000/s | 837,000/s | 869,000/s | 1,030,000/s |
| --- | --- | --- | --- | --- | --- |
| Bare TCP | 54.3, 0.74 | 36.4, 3.9 | | | 29.7, 17.8 |
| No polling on a CPU shortage | | 38.7, 59.8 | | | |
| Poll every 1 ms when timers are 250 us late | 70.2, 1.15 | 36.5, 16.5 | 35.4, 22.5 | | |
| The same, with a scheduler slice of 10 ms | | | 35.3, 14.7 | | |
| The same, with `SCHED_BATCH` | 68.4, 1.61 | | 34.9, 13.4 | | |
| `SCHED_BATCH` and a slice of 0.5 ms | | | 35.1, 18.9 | | |
| Every 2 ms | | | | | 30.3, 124 |
| Every 2 ms, with `SCHED_BATCH` (chosen) | 69.4, 1.38 | | 34.0, 7.3 | 32.9, 15.7 | 30.3, 43.0 |
| Every 3 ms, with `SCHED_BATCH` | | | | 32.2, 11.0 | |
| Every 2 ms when timers are 120 us late | 51.0, 6.16 | | | 32.7, 9.7 | |

The last row polls at ordinary load: it uses less CPU than bare TCP, at four times the p99.
`SCHED_BATCH` by itself also took `storm` from 62.1 to 56.3 us for each message, and the peak stream's p99 from 252 to
115 ms, because a woken peer no longer preempts the daemon that woke it.

## The threshold

The default is 170 us, because it took the worst second of `storm`, the main figure, from about 55 to about 30 ms for the
replication stream ([storm.md](storm.md)). The cost is that `mesh` sometimes polls: its p99 was 1.5 to 6.4 ms in six runs, against
1.0 to 1.4 ms at 250 us while the host was not overloaded. A loop needs one event for each interval to poll; the table above required two.

## Rejected: a fixed interval for a busy loop

Polling every 1 or 2 ms whenever a loop had 10,000 events/s took the hot daemon of `peak` from 0.95 to 0.76 or 0.69 cores,
and its p99 from 2.6 to 3.9 or 4.3 ms. It would also hold a closed loop, such as a request and reply between two daemons on
an idle machine, to one round trip for each interval. A busy loop batches without help as it falls behind, and uses 0.88
cores.

For the same reason, polling needs 32 peers, and is skipped after a poll that left a record partly read or written: one
read of 128 KiB every 2 ms would limit a bulk transfer to 64 MB/s.

## Wrong guess

Timing on a machine that also ran compilers at idle priority was useless: bare TCP's p99 in `peak` was 120 ms there, and
0.8 ms on an idle one.
