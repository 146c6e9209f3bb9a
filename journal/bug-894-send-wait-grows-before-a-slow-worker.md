# Bug 894: one `send_wait` loop queues ever more work before a slow worker

Found by a tester, a model. Release 0.5.0 has no limit at all. **Fixed in part.**

**Symptom.** Before a worker of 200 ms to 1 s, the backlog grew to hundreds of messages, or to the memory limits.

**Cause.** By reading, the receiver reports its first messages as served when it dispatches them. While its worker handles those, the reported position does not move, so each second counted as a stall and raised the limit fourfold.

**Fix.** A confirmation postpones the stall of a waiting sender. In the simulator, the backlog before a worker of 300 ms to 1 s fell from 215,000 messages to about 1,000.

**Open.** That is still minutes of work. The limit grows to 256 before the first release, as it must for a batch, and later to about 1,000. The cause of that second step was not found.

**Tests.** `SendWaitTest.SlowWorkerDoesNotRemoveTheLimit` checks the fix. `SendWaitKnownIssueTest.BacklogBeforeASlowWorkerTakesUnderAMinute` is the expected failure.
