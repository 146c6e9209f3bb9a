# Limiting wake-ups

The sections up to "Wrong guess" describe release 0.1.0. The last three describe its replacement.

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

## A gradual interval from the run-queue delay

The switch at 170 us of timer lateness had three faults. It jumped from 0 to 2 ms at half of the maximum load. Timer slack, which
is 0.1% of an epoll timeout, counted as lateness. And threads that handlers started inherited `SCHED_BATCH`.

The signal is now the mean wait of the dispatch thread on a run queue, from `/proc/thread-self/schedstat`. Cells are p99 in ms
of `mesh` on 32 cores, 3 s, one run each. These runs also switched to `SCHED_BATCH` for each sleep.

| Interval | 739,000/s | 900,000/s |
| --- | ---: | ---: |
| Bare TCP | 3.4 | 7.2 |
| None | 21.5 | |
| 4 times the wait above 60 us, at most 2 ms | 6.7 | 12.1 |
| 12 times | 7.5 | 14.4 |
| 20 times, at most 3 ms | | 11.0 |

The constants then came from about 280 runs of quarter-size workloads on twelve 8-core virtual machines, whose noise was
often a factor of 2. Near saturation, no polling gave 14 to 39 ms, and a quadratic curve was no better than a linear one. Limiting the
interval to six events, with a higher threshold and a maximum of 6 to 8 ms, gave 9 to 11 ms where the first rule gave 12 to 15 on
the same machine, and no clear difference on several others. The busiest daemons probably set p99, and that limit keeps them from
sleeping. The defaults, 16 times the wait above 150 us, lie between two such settings. The mean covers about 1 s, so that a reconnect
storm ends before polling starts. `mixed-large` and `mixed-small` were not used for tuning.

## Scheduling policies

`storm` without faults, on 32 cores, one run each:

| Dispatch threads | CPU us for each message | p99 of the `peak` stream, ms |
| --- | ---: | ---: |
| Default policy (chosen) | 59.6 | 1.31 |
| `SCHED_BATCH` | 52.5 | 1.03 |
| `SCHED_BATCH` during each sleep only | 66.7 | 1.77 |

`SCHED_BATCH` saves 12% of the CPU time at this load, and nothing at saturation. It was removed because application threads
inherit it, `SCHED_RESET_ON_FORK` does not reset it, and the fault seconds of a storm were no better with it (one run, on a busy host).

Wrong guess: a scheduler slice of 10 ms, which is not inherited, looked like a tenfold gain in one run of `storm-overlap`. That run had
a quieter host. On eight of nine 8-core machines, the slice was no better or was worse.

## Misses

The final maximum rate of `mesh` is 784,000 messages/s, against 855,000 for release 0.1.0 and 933,000 for bare TCP (one search each, in steps of
4%). The loss was not attributed: the polling rule, the scheduling policy and the session layer all changed. At 60% of TCP's maximum, p99 is 2.2
times TCP's for `mesh` and `mixed-large`. The final constants were chosen on 8 cores, and were not compared with the first rule on 32.

Near saturation, p99 is up to twice that of bare TCP or more. The profile at 739,000 messages/s is flat, with 42% in user space: AES-GCM 10.9% (on a
processor for which IPsec-MB has no VAES code), wake-ups 8.5%, `memmove` 2.7%, mutexes 1.8%. Polling recovers that excess only by adding delay.

In `storm-overlap`, the `peak` streams fall behind before any fault. The load takes 28 of 32 cores, against 26.4 with bare TCP, and the five
threads of a busy daemon then get 1.0 to 1.3 cores where TCP's use 1.6. None of these kept p99 under 0.7 s in every run: `SCHED_BATCH`, the long slice, intervals up to
6 ms, sending application threads' messages from the loop during a shortage, sending their bursts from an I/O thread, and no burst coalescing.

## Release 0.3.0: the constants again

After the changes of [cache-misses.md](cache-misses.md), on an idle 32-core machine of family 26, one run each, steal time at most 1% unless stated. Cells are CPU us for each message, and p99 in ms.

| | `mesh`, 933,000/s | `mixed-large`, 633,000/s |
| --- | --- | --- |
| Bare TCP | 30.4, 6.3 | 43.2, 29.9 (2.7% steal) |
| Before those changes | 29.7, 9.2 | |
| The defaults | 28.4, 7.1 | 39.0, 11.3 and 42.3, 24.1 |
| No polling | 28.8, 28.8 | |
| At most 3 events for each interval | 27.0, 7.0 | 44.4, 15.2 |
| At most 12 | 26.8, 6.4 | |
| A tolerated wait of 50 us | 28.3, 5.8 | |
| `SCHED_BATCH` | 28.9, 4.3 | 42.3, 10.5 |
| No polling for 3 ms after a credit request or a grant | | 40.0, 14.7 |
| Four records for each `send` and `recv`, not two | | 40.6, 14.7 |

Polling itself is the gain, and its constants hardly matter, so they stay. In `mixed-large`, 1% of the writes exceed the standing credit. They need a round trip for credit and
four sends, and they are what p99 measures. Neither attempt to speed them up had a gain.

At 434,000 messages/s of `mixed-large`, the profile has 40 us of kernel time for each message with bare TCP and 30 with polling. User space has 13 and 27: AES-GCM 2.9, one more copy in each
direction 0.9, and the rest as flat as in `storm`.

The maximum rate was not searched again. On that machine, `mesh` had a p99 of 7.1 ms at 995,000 messages/s and 11.3 at 1,076,000. Bare TCP had 10.5 and 16.5, but with more steal time (1.0 and 4.1%,
against 0.1 and 1.4), so that is no ratio.
