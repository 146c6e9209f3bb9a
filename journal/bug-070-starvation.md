# Healthy peers starved under a shortage of CPU

**Found by** the tester of starvation, a model, and by runs against 0.2.0.

**Symptom.** In `storm-overlap`, healthy writes waited 16 to 22 s, against 1 to 3 s in 0.2.0, and `seqlink bench` reported no violation. With 30 daemons on two cores,
large messages waited up to 55 s, and healthy daemons went down with `no_progress`.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A poll read only a few sockets with large messages, so those bore a loop's whole deficit | They are read for as long as the loop's other work has taken |
| A loop with I/O threads asked for kernel slices of 200 us | Removed |
| A peer's handlers got 500 us in a round, however long the round was | The peers that need more share as much time as the rest of the round (`TurnAllocator`) |
| Above 20,000 sends a second, or beside an I/O thread, application threads queued every send for the loop | They queue only a burst to one peer (`SendBurstDetector`) |
| Acks behind a daemon's own unread input counted as a `transmit_stall`, for which it accused itself | That time is excluded |
| Only late timers showed a shortage of CPU, and a sleeping thread's timers are on time | Each loop reads its run-queue delay |
| The checker saw only sessions without any confirmation | `slow_operation`: a healthy operation of over 5 s |

**Measurements.** The longest healthy wait in seconds, on 32 vCPUs, alternating. Each block is one machine, and the workload is near or above its capacity. Steal time varied
from none to 18% between runs, and decides many single cells.

| Workload | Build | Seed 9400 | 51101 | 51102 |
| --- | --- | --- | --- | --- |
| `storm-overlap` | 0.2.0 | 33 | 12 | 17 |
| | Timed bulk reads, no short slices | 34 | 23 | 17 |
| The same for 15 s | 0.2.0 | 15.7 | 8.0 | 3.5 |
| | And longer turns | 16.0 | 14.2 | 1.3 |
| | And no I/O thread for a delayed loop (not kept) | 15.9 | 2.9 | 1.1 |
| | And callers always write (kept, but for bursts to one peer) | 6.6 | 6.7 | 0.6 |
| The same for 15 s, steal under 1% | 0.2.0 | 2.9 | 2.7 | 1.8 |
| | Final | 4.2 | 0.7 | 2.7 |
| 160 daemons on 12 cores, 11 of them busy | 0.2.0 | 0.30 | 0.31 | 0.32 |
| | Final | 0.37 | 0.20 | 0.22 |

So the first two fixes were not enough for `storm-overlap`, and the final code is level with 0.2.0, not below it in every run. The gain of the longer turns by themselves is not shown.

The whole `storm-overlap` at c0547ef, on three new seeds, alternating, on an otherwise idle machine (CPUs 84 to 86% busy, steal 0.4 to 1.1%). The longest healthy wait in seconds:

| Build | Traffic | Seed 70001 | 70002 | 70003 |
| --- | --- | --- | --- | --- |
| 0.2.0 | `replication` | 27.6 | 27.7 | 27.5 |
| | `peak` | 60 | 60 | 28.2 |
| c0547ef | `replication` | 20.2 | 20.3 | 20.6 |
| | `peak` | 23.8 | 21.6 | 25.1 |

All six runs failed: 0.2.0 with `stalled`, c0547ef with `slow_operation`. None had a false mark-down. c0547ef is below 0.2.0 in each pair and far above P3's 1 s, so this part of the bug is open.
Both builds waited much longer than in the blocks above, and the cause of that difference is not isolated.

## Where those writes wait

A copy with 64 daemons and one source on four saturated cores gave the same 16 to 20 s. A trace of each stage showed the wait in the **source's own inbox**. At a wait of 7.1 s, the generator was
0.6 s late, no send had been refused, and about 23,000 replies of 128 bytes (9 MB) were undispatched. In another run, the dispatch thread ran for 14% of the time, mostly in the application's handlers, and waited for a CPU for 71%.
The four sender threads each got nearly as much. The peers confirm each request promptly, and small replies fill no limit, so nothing slows the senders. The busiest sessions bear the whole deficit.

The constant figure is probably no timer (inferred, not traced at full size): a source that is the target of the fault at 3 s counts as healthy from 13 s, and its backlog drains only after the load ends at 30 s.

**Failed attempt** (4b371be, reverted). A throttle refused a session's sends once its messages had waited 500 ms for the dispatch thread, if it received about as many as it sent or the thread was short of CPU.
The copy at 1.2 times its rate, one run each, beside other work that varied (load average 95 to 143). Cells are seeds 70001; 70002.

| Variant | Longest wait from acceptance to reply, s | `peak` refused | `slow_operation` |
| --- | --- | --- | --- |
| No throttle | 1.2; 25.5 | 0%; 6% | 0; 202,392 |
| Throttle | 3.6; 15.8 | 1%; 27% | 52,346; 123,674 |
| Throttle, and a generator that drops what has waited 1 s | 4.6; 20.3 | 58%; 79% | 2; 4,590 |

The other work decides these cells, so they show no gain. One run of the whole workload with the last variant got only 17.5 cores, and `peak` waited 30 s. That generator also let a starved session pass, and was reverted first.
The tester of these fixes, a model, then found three regressions in plain use. All come from guessing which messages are answers:

- After one short backlog under a shortage of CPU, a one-way stream stayed at 39 of 2,000 messages a second.
- After one handler of 3 s, a sender of bursts stayed throttled.
- Another peer's handlers of 450 ms stopped one-way sends for 1.2 to 1.8 s.

Not tried: the same rule only for calls, whose replies are known. It would not help this workload, which uses plain messages.
The [admission window](admission.md) fixes this, and `LateDispatchTest` is its test.

## Other measurements

For the 30 daemons on two cores, with a limit of 5 s, the longest wait was 14 s in one run of 0.3.0. With the first two fixes it was 3.9, 3.2 and 1.5 s. The final code had 2.8, 5.6, 3.1, 4.3, 4.9 and 3.9 s, on a
machine with heavy steal time. While compilers also ran on those cores, both builds had 18 to 46 s. No run had a false mark-down. A loop with tasks of 60 ms now delivers 4 MiB in 0.6 s, against 13 to 17 s.

**Tests.** `BulkReadTest`, `TurnAllocatorTest`, `SendBurstDetectorTest`, `CpuShortageDetectorTest`, `BadPathTest.AckBehindThePeersOwnBacklogIsNoTransmitStall` and two cases of `ReportTest`.

**Cost.** Not measured again. The [storm's record](storm.md) has what these speed changes had gained: about 0.3 ms of `recovery`'s p99 for the limit on bulk reads, and up to 4 ms of a
fault's p99 for the short slices. `peak` with sender threads took 1.55 cores in 0.3.0, against 1.75 in 0.2.0.
