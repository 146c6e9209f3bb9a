# Bug 199: one tenant's backlog showed a working daemon as `stalled`

**Found by** a model that built a block service on release 0.4.0.

**Symptom.** One tenant queued 6,000 writes for a disk that takes 5 ms for each. The daemon was `stalled` and `seqlink status` exited with 5, while another tenant's p99 was 11 ms.

**Cause.** A stall was any unconfirmed message that had arrived 10 s ago. The last of 6,000 waits for 30 s.

## Options

All but the last were rejected by calculation.

| Rule | Why not |
| --- | --- |
| Count from the dispatch, not the arrival | A session has 64 requests in progress, so 100 sessions put 32 s of work into a worker's queue |
| Any confirmation in the process restarts the age | It hides one stuck request, or one hung disk of two |
| Only the confirmation of a channel's oldest message restarts its age | In a FIFO queue, a session's 64 requests are adjacent, so each of 100 sessions sees nothing for 32 s |
| The age of the process's oldest work, since it became the oldest | Chosen |

A queue that moves keeps finishing its oldest entry, with a FIFO worker and with round robin among tenants. A stuck request becomes the oldest as soon as the earlier ones have ended.
That could take as long as a backlog, so a delivery also ages from the moment that a worker confirms a later one of its channel.

The ticks of the sessions are up to 2 s apart, which cannot order 6,400 requests that arrive together. So each dispatch and each pause takes a number from one atomic counter.
`DeliveryStallTracker` ages those numbers once a second, and replaces two other trackers.

**The sender had the same bug.** A daemon reported a path as slow if its oldest message was 10 s old, also when the peer was working through that backlog. It now uses
`confirmation_stall`, which a confirmation restarts unless the backlog waits for the connection. A session that gets no confirmation at all, because it waits behind others,
is named in the receiver's status, and the leader ignores that one report.

**Two mistakes of the first version,** found by rereading it. One flag excused every slow path to a daemon with a backlog, which would have hidden a real network fault.
And a stuck request's age restarted whenever a deferred message paused its channel during a sample.

**Result.** With the same load, the daemon was `up` in all six samples over 24 s, and `seqlink status` exited with 0. The same holds for 100 sessions and a FIFO worker, where 0.4.0 is `stalled` from the third sample on.
The script of bug 35 shows its hung worker after 10.2 s.

**Limits.** The library sees only the order of dispatches and confirmations:

- A stuck request that nothing on its channel overtakes shows 10 s after the last earlier request has ended. Until then, a FIFO queue gives the same events.
- A scheduler that lets a channel's oldest request wait for 10 s while it finishes later ones is `stalled`. A lost request gives the same events.

**Tests.** `DeliveryStallTest`. `WorkerThatConfirmsEachMessageLateShowsAsStalled` required the bug's behavior, and failed with the fix. Its replacement requires `up` while that worker
progresses, and `stalled` once it stops.
