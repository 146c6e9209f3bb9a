# Bug 851: `send_wait` stopped for good before a receiver's batch was complete

Found by a tester, a model. A regression from the fix of [bug 805](bug-805-stall-removes-the-limit-of-send-wait.md). After messages of 20 ms each, a batch of 1,000 stopped at 212.

**Cause.** A stall raised the limit by an eighth, and a waiting sender wakes only below seven eighths of its limit. The test of that growth accepted the count at which it stopped.

**Fix.** Each raise wakes the sender. `AdmissionTest.StallKeepsRaisingTheLimitOfAWaitingSender` fails without it.

## The batch then took 21 s

Release 0.5.0 needs 0.1 to 0.4 s.

**Cause.** The limit grew at half the rate of the earlier messages, although those had all completed and the batch was other work.

**Fix.** A rate belongs to one burst. A wait starts a new burst if no sender has waited for a target delay, and the backlog of the last wait has completed. Until the peer shows progress
later than a target delay after that, a stall is handled like one at a session's start: the limit grows fourfold with each tick. The first raise waits for the target plus twice the last delay.

| The worker's earlier time for a message | Batch of 1,000, before | After | Batch of 10,000, before | After |
| --- | ---: | ---: | ---: | ---: |
| 2 ms | 5.2 s | 1.7 s | 24 s | 2.2 s |
| 20 ms | 20 s | 1.5 s | 40 s | 2.0 s |
| 50 ms | 12 s | 2.0 s | 32 s | 2.3 s |

Those are simulated times. [Bug 892](bug-892-stall-at-a-burst-start-queues-minutes.md) then made the steps slower, and each case stays within 3 s. The tester's script completes within 2 s.

**Cost.** A worker that stalls for over about 1 s exactly at the start of a burst gets the long queue of bug 805's open part. Before, that needed a new session, or a pause long enough for the window to be dropped.

**Tests.** `SendWaitTest.BatchAfterAFlushDoesNotDependOnTheEarlierRate` fails without the fix. Two more tests of that suite check that a short stall at a burst's start, and a long one during it, still leave short queues.

## Open: a batch that starts while the sender waits

If the sender never pauses between the slow messages and the batch, the batch still arrives at half the earlier rate, after 3 s, and by at least an eighth more each second.
`SendWaitKnownIssueTest.BatchWithinAStreamDoesNotDependOnTheEarlierRate` is the expected failure.

The library cannot tell that from a worker's stall. In both cases the handler takes every message, and nothing is confirmed. `SendWaitTest.StalledWorkerAndIncompleteBatchCauseTheSameTraffic` compares their message and record counts.
So a rule that delivers 1,000 messages within a second also gives a stalled worker of 20 ms a queue of 20 s.

| Further evidence at the receiver | Why it was rejected, by reasoning |
| --- | --- |
| Messages are undispatched | That identifies a blocked handler, but not the stalled worker of bugs 805 and 842 |
| The confirming thread wakes for each message, or Python's `receive` finds no event | So does a receiver with asynchronous writes whose disk or replica has stalled, which is the more common program. And a thread that commits only whole batches does not wake |
