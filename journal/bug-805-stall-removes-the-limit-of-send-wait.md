# Bug 805: a receiver's stall removes the limit of `send_wait`

Found by a tester of the fix of [bug 693](bug-693-send-wait-queues-a-minute.md), a model. Release 0.5.0 has it too. **Fixed for a stall during a stream, and open for one at its start.**

**Symptom.** One `send_wait` loop of 100-byte messages feeds a worker of 1 ms, which stalls once for 8 s. Later messages wait for over 45 s.

**Cause.** `AdmissionWindow::handle_stall` multiplied the waiters' limit by four each second, because a receiver may need a whole batch before it confirms any.

**Fix.** Once a sample has waited in a moving queue, the window knows the peer's rate. A stall then adds half of what the peer would have handled meanwhile, and at least an eighth of the count.
So the backlog drains in less time than the stall has lasted, and a batch still arrives within about twice its own processing time, plus a timeout of 3 s.

**What failed.** With at least a quarter instead of an eighth, messages waited for 24 s after a stall of 20 s.

**Open.** Before any message has completed, the sender knows no rate. A stalled worker and one that waits for a batch both hold every message and release none, so neither side can tell them apart.
A schedule that admits N messages in a stall's time also delays a batch of N by that time. To pass the test, 8 s may admit about 7,000 messages, and the memory limits allow a batch of about 43,000, which now takes under 2 s.

**Cost.** A receiver that has had a queue, and then needs a batch above the limit, waits for 3 s and twice the batch's processing time, instead of 3.4 s and 1 s for each factor of four.

**Tests.** `AdmissionTest.BacklogOfASendWaitLoopDrainsFasterThanItsStallHasLasted` and `StallRaisesTheLimitOfAWaitingSenderMoreSlowlyThanItsEarlierRate` fail without the fix.
`AdmissionKnownIssueTest.SendWaitLoopKeepsWaitsShortAfterALongStall` is the expected failure for a stall at the start.

**Open for many loops.** Found in the simulator by the author of [bug 865](bug-865-stopped-peer-delays-send-wait.md)'s fix, a model, and present before that fix. With 20 loops and a worker of 1 ms, a stall of 3 s leaves under 600 messages. With 100 it leaves over 120,000,
and a pause of the process over two million. By reading, such loops wait for the receiver's limit and not for their windows, so they know no rate. Accepting a sample's rate whenever the peer reports a shared queue left a pause's backlog at two million or more.
The fix of [bug 889](bug-889-pause-removes-the-limit-of-shared-loops.md) covers the pause, and leaves 714 messages after the stall of 3 s. One of 6 s still leaves 1.5 million.
`SendWaitKnownIssueTest.BacklogOfManyLoopsDrainsFasterThanALongStallHasLasted` is the expected failure.
