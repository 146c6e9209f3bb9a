# Bug 805: a receiver's stall removes the limit of `send_wait`

**Open.** Found by a tester of the fix of [bug 693](bug-693-send-wait-queues-a-minute.md), a model. Release 0.5.0 has it too.

**Symptom.** One `send_wait` loop of 100-byte messages feeds a worker of 1 ms, which stalls once for 8 s. Later messages wait for over 45 s. Stalls of 0.9 and 1.5 s do no harm.

**Cause.** `AdmissionWindow::handle_stall` multiplies the waiters' limit by four without a bound, because a receiver may need a whole batch before it confirms any. A bound would block such a receiver. No fix was tried.

**Test.** `AdmissionKnownIssueTest.SendWaitLoopKeepsWaitsShortAfterALongStall` has a p99 of 12 s, and passes its bound without the stall.
