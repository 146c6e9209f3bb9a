# Bursts from application threads

## Problem

A send from an application thread writes to the socket itself, so that it wakes nobody. A thread that sends small
messages in a loop then makes one system call for each, and reached 120,000 messages/s whatever their size. That was the
worst gap in `seqlink-stream-benchmark`.

## Options

During a burst, the sender only enables `EPOLLOUT`, and the loop writes many messages in a record. The options differ in
how they detect a burst. Thousands of messages/s, one run each, on a machine with a load average of 13 to 15:

| Detection | 0 B | 256 B | 4 KiB | 4 KiB, 4 threads | 16 threads | 4 KiB to 16 peers | 4 threads | 16 threads |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| None | 141 | 109 | 111 | 58 | 69 | 42 | 135 | 320 |
| For each session: 4 sends under 5 us apart | 1,175 | 909 | 400 | 201 | 234 | 44 | 135 | 313 |
| For each thread, timed inside the session's lock: 8 sends under 3 us apart | 864 | 745 | 308 | 82 | 126 | 147 | 170 | 266 |
| For each thread, timed outside the lock (chosen) | 834 | 874 | 370 | 268 | 268 | 73 | 234 | 412 |

Detection for each session misses a thread that alternates between peers. Timing inside the lock counts the wait for the
lock as a gap, so contended threads never reach a burst. The chosen rule costs two clock reads for each send from an
application thread, and one wake-up for each burst. A fixed flush delay was not built: it costs 1.6 times the CPU at light
load.

## Rejected: an I/O thread for every burst

Passing a burst directly to an I/O thread, instead of the loop, gave 243,000 messages/s of 4 KiB to one peer against 341,000, and 804,000
to 200 peers against 1,162,000 (one run each; the first had a busier host). It did not help `storm-overlap` either.

## By backlog, not by gap

Real workers spend more than 3 us between two sends, so they never reached a burst, and wrote each message by themselves with the link's
mutex held. Now each loop keeps a virtual queue to which such a send adds 50 us. Above 400 us, the send joins the loop's transmit queue.
It counts all threads together and needs one clock read. A direct write releases the link's mutex, like any other.

An idle 32-core machine, three seeds, steal time under 0.4% unless stated. `peak.toml` has 4 sender threads and lasts 3 s:

| | Cores of the sender | p99, ms | p99 at 4 times the rate, ms |
| --- | --- | --- | --- |
| 0.2.0 | 1.61-1.80 | 1.6-2.0 | 5.2-23 |
| Always a direct write, without the mutex (2 seeds) | 1.71-1.78 | 1.1-1.2 | Saturated: 1,700 |
| By backlog (chosen) | 1.50-1.67 | 1.0-1.2 | 1.7-1.8 |
| Also an I/O thread from 48 sends, not 16, and a queue delay of 20 ms (1 seed) | 1.41 | 2.3 | 2.2 |
| The final code, in a later run | 1.48-1.65 | 1.0-1.2 | 1.5-2.3 |

The target of 1.2 cores is missed. In a profile on a shared machine, `send` had half of the process's time, mostly for waking the receiver's
CPU, and the sender threads' own sleeps had a seventh. The loop needs 1.19 cores there for this load without any sender thread. Only a longer queue
saves sends, and the fourth row shows its price.

`storm-threads.toml` with its faults 3 to 4 s apart. Cells are the p99 of the `peak` stream in ms, in the second of each fault:

| | Steal time | `mark_down` | `mark_down_reset` | `drop_connections` |
| --- | --- | --- | --- | --- |
| 0.2.0 | 0.1-0.9% | 9-19 | 35-46 | 45-88 |
| By backlog, but a direct write while the loop has been in handlers for 1 ms | 0.1-2.9% | 7-25 | 46-94 | 84-101 |
| Later, with spread dials and `SCHED_BATCH`: always a direct write | 0.3, 1.7, 5.6% | 32, 64, 327 | 51, 107, 394 | 57, 138, 176 |
| The same by backlog, with an I/O thread for a delayed loop (chosen) | 0.7, 1.5, 4.2% | 16, 32, 21 | 38, 38, 80 | 23, 130, 58 |
| Also an I/O thread from 48 sends | 0.3, 1.4, 6.6% | 6, 9, 19 | 35, 37, 185 | 24, 103, 37 |

The direct write for a delayed loop was meant for slow handlers, but a loop that waits for a CPU looks the same, and the senders then fell
behind. The target of 10 ms is missed: in the reset's second, the `replication` stream of all daemons also has 10 to 18 ms. That second was not profiled with sender
threads. 48 sends help after `mark_down`, but took the quiet seconds from about 3 to 4.5 ms in the run with the least steal time, and were not kept.

## Profiles of the two misses

**Cores.** The sender of `peak` with 4 threads, on an idle machine of family 26, in cores:

| `send` calls | `recv` and `epoll_wait` | The rest of the loop and the I/O threads | The sender threads |
| ---: | ---: | ---: | ---: |
| 0.88 | 0.09 | 0.27 | 0.22 |

A `send` takes 22 us, most of it to wake the receiver's virtual CPU, and bare TCP pays the same. So 1.2 cores leave 0.62 for sends, and three of ten messages must share
a record. By the workload's distribution over 200 peers, that needs a queue of about 1 ms, which is half of the target for p99. One run each with an I/O thread from 16, 32 and 64
sends gave 2.10, 1.80 and 1.57 cores, but the steal time was 5.4, 3.2 and 1.0%.

**The worst second of `storm-threads`.** The busiest daemon's `schedstat`, sampled every 50 ms on the same machine, steal time at most 0.2%. Cells are the ms that the threads of one kind
ran and waited for a CPU in the worst sample, for two seeds:

| | Senders | Loop | I/O threads | Worst-second p99 of `peak`, ms |
| --- | --- | --- | --- | --- |
| No sender threads | | 16, 34; 24, 26 | 19, 76; 13, 74 | 18.4; 18.4 |
| 3 sender threads | 10, 97; 13, 68 | 10, 44; 24, 25 | 16, 186; 20, 92 | 39.8; 10.0 |
| The same, with an I/O thread from 48 sends | 9, 84; 13, 61 | 10, 40; 22, 35 | 16, 187; 17, 114 | 32.5; 11.0 |
| The same, with 16 sends and `SCHED_BATCH` (one seed) | 11, 73 | 13, 33 | 21, 125 | 13.6 |

The daemon needs about 70 ms of CPU time in such a sample and gets 35 to 57. Its loop is running or runnable throughout, so it waits for a CPU and not for a lock. With sender threads, a write passes one
more run queue, and the daemon needs a quarter more CPU time. 48 sends saved 4 to 7% of the cluster's CPU time, but the seeds differ by more than the variants, so the threshold stays.
