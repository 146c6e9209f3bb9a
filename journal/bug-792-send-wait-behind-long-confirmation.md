# Bug 792: `send_wait` collapses behind a long confirmation

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. A regression. With parallel confirmations after 3 s, 500 messages a second fell to 2 to 10.

**Cause.** A waiting sender's base delay ended at 2 s, and nothing ended a limit that did not shorten the delay.

**Fix.** If a backlog that has shrunk by a quarter takes as long as before, and the peer reports no shared queue, that delay is the base, however long. It falls by a quarter with each sample that shows a queue. The script passes 495 a second.

**What failed.** Without the condition on the shared queue, 30 waiting senders took each other's messages for their base, and had a p99 of 1.5 s.

**Tests.** `AdmissionTest.WaitingSenderFillsALongPathAndParallelWorkers`, and `SendWaitLoopThatStartsDuringAStallGetsShortWaits` for the opposite case.
