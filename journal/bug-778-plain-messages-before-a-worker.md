# Bug 778: plain messages before a worker are not limited by delay

Found in the simulator, or by reading the code. At twice a worker's capacity, they queued up to the memory limits. This was a known issue of 0.5.0.

**Cause.** The delay ended at the dispatch, and `max_requests_in_progress` does not apply to plain messages without replies.

**Fix.** Their delay ends at the release of the message or of a later one. The simulated p99 is 171 ms.

**Open.** A handler that forwards a plain message and confirms it at once hides the next queue from the source. The forward itself is never refused by delay, so only the memory limits bound that queue.

**Tests.** `AdmissionTest.PlainMessagesForAWorkerKeepWaitsShort`, and `ParallelWorkersAreNoQueue` for the opposite case.

[The receiver's report](queue-report.md) has the design, its costs and the failed attempts.
