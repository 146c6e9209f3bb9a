# Ending one call without its session

## Problem

In 0.2.0 a request could fail only by a reset, and these followed from that:

| Trigger | Result |
| --- | --- |
| A replica pauses | Deferred forwards outlived their timeouts and their clients, and kept the primary's inbox full |
| One client pipelines 1,500 reads of 4 MiB at a worker | 5.9 GiB resident, because deferred replies were not counted |
| One request stays unconfirmed | Its channel stopped after 31 MiB, because memory returned only in order |
| One client keeps 10,000 calls at a FIFO worker | Another client waited 2.3 s |

## Decisions

| Choice | Rejected | Reason |
| --- | --- | --- |
| A worker thread waits in `reply` at the limit | `would_block` | 0.2.0's examples ignore the result of `reply`, and would lose replies |
| That wait ends after 30 s | No bound | The worker may hold a lock that a handler needs |
| A task gets `resource_exhausted` above the limit | Treating it like a handler | Stopping the dispatch of messages does not stop tasks |
| `call_or_defer` reports `unavailable` to the callback | Returning it | A primary has one place for failures, and Python programs expect no exception there |
| `CallResult` and `CallHandle` derive from the old result types | A new error type; an identifier as the value | 0.2.0 programs compile unchanged |
| A withdrawn call keeps its position until its callback has run | Stopping the whole channel | Overlapping withdrawals would starve the messages before them |
| Deferred messages are accepted inside `Peer` | At the writable event | A blocked handler then does not delay them, and the simulator runs the rule |
| `SELECTIVE_ACK` frees a call at its sender | Freeing it at the reply | A reply can precede the confirmation, and a reset in between must return the request |
| Plain messages stay until their `ACK` | Freeing them too | Programs resend the notice as a suffix of the stream |
| A rejection is a message on channel 7 | A frame | It is replayed like any message, and waits for no other work |
| Rejecting a 0.2.0 caller resets its session | No answer | A call without a timeout would never end |

## When a call for a stuck peer fails

The first version failed deferred calls only while the process was short of memory, so that a short pause causes no gap. That
was wrong for a client that alternates between a stuck and a healthy replica: its deferred calls fill its own inbox window
long before the process is short. With limits of 64 MiB, 512 writes of 256 KiB to each replica, and timeouts of 10 s at the client:

| A stuck peer's deferred calls fail | Total time | Longest write |
| --- | --- | --- |
| While the process is short | 73 s | 1.0 s |
| Always | 2.3 s | 0.9 s |
| While it is short, or above 1/32 of the limit (chosen) | 2.3 s, 2.9 s | 0.8 s |

The last one lets a few calls outlast a pause.

## The limit on requests in progress

These were ruled out by reasoning, not by a run:

- A limit on all unconfirmed requests is used up by those that wait for a paused replica. So a request stops counting once
  a worker has released a later one.
- If a handler's own releases counted for that, a client that mixes cache hits and misses would fill the worker's queue.
- A fixed limit deadlocks a program that collects more requests than that. So it doubles for each 500 ms without a release.
- A limit on all plain messages allows a replicated log 64 entries for each `fdatasync`. A limit on calls alone misses a
  client that pipelines plain reads. So plain messages count on channels that get replies, and until that is known.

## Results

`seqlink-isolation-benchmark`, one run each on a shared machine:

| Case | Result |
| --- | --- |
| `fifo --depth 10000` | Longest wait 26 ms |
| `unconfirmed`, 4 KiB and 1 MiB | 93% and 102% of the rate without the unconfirmed request |
| `replies --size 4M --clients 1 --depth 1500 --worker` | 345 MiB resident |

Reusing the two tree nodes of a finished call took a 4 KiB call and its reply from 5.9 to 3.9 allocations, and saved 350 of
26,300 instructions (callgrind, both ends). Ticking a busy link early, in place of computing its deadline after each update, saved
550 more. With every other change of this release the pair takes 26,200 instructions, against 24,900 in 0.2.0.

A plain request that stays unconfirmed still fills its sender's queue, because the plain messages behind it stay there. Only
the receiver's memory returns out of order.

The history checker first reported each withdrawn forward as a lost message. The load daemon now records withdrawals, and the
checker allows a gap only there.
