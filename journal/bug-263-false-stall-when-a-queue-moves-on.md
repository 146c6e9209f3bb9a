# Two daemons showed as stalled when a queue reached the waiting session

**Found by** a model's test of the fix for bug 199, on real processes and before its release.

**Symptom.** Two daemons each send 300 messages, and then 5 a second, to a FIFO worker that confirms 10 a second. The worker never stops. Yet the receiver and one sender were `stalled`, with the cause `network`,
for 2 to 3 s in every 12 s.

**Cause.** A sender that waits for 10 s behind another session reports a slow path. The leader ignores that while the receiver lists the sender as queued. The receiver ended that at its worker's first confirmation,
but the sender's report lasts until the delayed ack arrives. The simulator missed it, because its sender reads the worker's wait without a delay.

**Fix.** The receiver lists a peer for another 5 s. A slow path of that peer therefore shows up to 5 s later. The other kinds of bad path do not.

**Test.** `AgentStatusTest.PeerStaysQueuedUntilItsReportOfASlowPathCanHaveEnded`.

A sender of release 0.4.0 reports the age of its oldest message, so its backlog can still show as a stall until it is upgraded.
