# Coalescing the sends of a daemon that lacks CPU time

## Problem

A daemon with 40,000 messages a second to 200 peers makes a system call for nearly each, and wakes a peer that answers with another. When it fell behind, that did not change
([703](bug-703-refusals-in-overlapping-storms.md), [704](bug-704-sender-threads-without-cpu.md)). A trace of context switches with sender threads showed:

- Nearly every preemption of a sender came in `send`, with the application's lock for that peer held. The loop slept for 36% of the time, mostly on those locks, and so lost its share of the CPU.
- A fifth of the loop's sleeps were waits for the standby thread to hand the sockets back.
- The I/O threads were idle.

## Limit

Under a fair scheduler the loop gets one thread's share, and only it may run handlers. With the workloads' handler of 2 us, it needs about 5 us for each reply, of which the library has about a quarter by a profile.
So a tenth of a core completes at most 10,000 writes a second with two replicas, whatever the sends cost. With Zipf's exponent 0.5 over 200 peers, holds of 5, 10 and 20 ms save 41, 59 and 76% of the sends (computed).

## Design

| Part | Rule |
| --- | --- |
| Signal | The loop's mean wait for a CPU, less 150 us, times 32. It is smoothed over 320 ms, so the 40 ms of a reset start no hold |
| Application threads | Queue their sends for the I/O threads once that time would collect one message for each link |
| Hold | The transmit queue releases its links together, after that time and at most 32 ms. Any sender releases an overdue hold, so it does not depend on the loop |
| Closed loops | A hold ends after 1/16 of its time without a message. If that repeats, holds are suspended for 0.2 to 3.2 s |
| Bulk transfers and probes | The loop writes for them at once, beside the hold. The shortest probe timeout leaves only 20 ms beside a blocked handler |

Four smaller changes came with it. Time slices leave out the wait for a CPU (`RunClock`). The loop continues with work that is already read, instead of waiting for the standby thread.
A semaphore wakes the I/O threads, because a quarter of the loop's remaining sleeps were on the mutex inside `condition_variable_any`. A separate handler thread queues all but the first sends of a small round.
Their gains were not measured one by one. In `task-sender-short` below, the loop's sleep fell from 11% to 4%.

## Options

Five cores of a machine with other load, one run each, so only large differences count. "Overlap" is one daemon of `storm-overlap` with its 200 peers, and the figure is its completed writes.

| Variant | Result |
| --- | --- |
| Threads queue, but no hold | Overlap: 90,582 of 120,084, against 80,781 without a change. I/O threads send as often as their CPU share allows |
| Holds of 8 times the wait, ended by any unfinished I/O | Overlap: 117,024. But partial records ended most holds early |
| 32 times the wait; suspended if messages share no records | **Closed loops beside busy processes fell to 24 to 77% of their rate.** They share records and still stall |
| Suspended if holds keep ending for lack of messages (kept) | Closed loops are within the noise |
| Holds only while the loop is runnable for 70 to 90% of the time | Holds were off for a third of an overload, because the loop sleeps on locks. Overlap with more background load: 47,558 and 32,766 |
| The same from 30 to 50% (kept) | 56,042 and 47,997 in the same pairs |

Not built: holding a link only while its last record is unanswered. That saves only the sends to a peer that is already awake, which are the cheap ones.

## Results

One daemon on two cores beside 7 or 12 busy processes for each, for 10 s. Completions a second during the shortage, with one load generator, before the last row of the options:

| Workload | 0.4.0 | Before | After |
| --- | --- | --- | --- |
| Three sender threads, 20,000 writes a second | 7,185; 6,430; 5,694 | 5,447; 6,280 | 10,150; 6,794; 10,178 |
| Four sender threads, 17,000 | 7,327 | | 7,576 |
| Sends from tasks, 15,000 (`task-sender-short`) | 3,603 | 10,808 | 14,673 |

The "after" runs are of successive versions. The daemon has caught up 1 s after the shortage, or 2 s where a milder one continues. It refuses what it cannot complete, which 0.4.0 queues for 6 to 7 s.

On 32 cores, with shortened workloads and coalescing switched off and on in one build, also before the last row:

| | Off | On |
| --- | --- | --- |
| `storm-overlap`, 9 s: refused of 720,000 `peak` writes | 454,116; 525,552; 246,449 | 419,515; 198,216; 174,195 |
| Its admitted p99, s | 4.7; 7.7; 1.7 | 2.3; 1.4; 1.4 |
| `storm-full`, 18 s: refused; CPU time for a message, us | 177,733; 104.8 | 178,508; 104.4 |
| `failover`: `peak` p99 in the seconds of its two restarts, ms | 34, 71 | 90, 37 |
| `storm`: the same for its three faults | 23, 14, 13 | 10, 13, 15 |

The first two pairs of `storm-overlap` had much steal time.

## Cost

An open loop that keeps up beside CPU-bound processes is held too. With 8,000 requests a second from tasks to 64 peers, and two busy processes on each core, the p50 went from 0.5 to 14 ms, and the p99 from 13 to 37 ms.
It used a fifth less CPU time. From sender threads, the p50 went from 1.4 to 3.5 ms. `limit_wakeups = false` turns coalescing off.

## What stands in the way

- **`storm-full`.** In the restart, the busiest loops get 0.05 cores each. A starved loop that sends from tasks already spends six sevenths of its time outside the kernel, at about 3 us for each message and its reply,
  load generator included. So it needs 0.13 cores without any send. Only a machine that is less full helps.
- **`failover` and `storm`.** Their bursts end before a hold could repay its delay. A first version that started within 40 ms showed no gain either.
