# Bug 932: a send during another thread's write waited for the loop

**How it showed.** Once under AddressSanitizer, `ShardTest.SendBatchDoesNotDelayAnotherThread` got no delivery for 90 s. 960 repeats passed.

**Cause.** A writer releases the link's mutex during its system call. A thread that sends meanwhile leaves its message to that writer. But the writer did not write it: it polled the socket for writing, and so left it to the shard's loop.
The test's loop is an `ApplicationLoop` that does not run while the test waits. Its only other writer is `seqlink-peers`, which updates the link once the peer's incarnation is on disk, and then takes the batch's message along.
That this thread was the writer in the failed run is an inference; no log of it exists.

So no message was lost, and a program that runs its loop got it at the next poll. Behind a long handler, that is up to 80 ms later, or the rest of the handler in an `ApplicationLoop`.

**Other suspects,** all refuted by reading: the flag `is_transmit_queued_` during a send, `ForeignTransmitter::queuing_shard`, a submission during a send, a send that the socket takes no byte of, the wake-up of a
loop that is about to sleep, the handover to and from the standby thread, and a batch's ID. In each, the writer checks for output after it has the mutex again, or the loop checks its queue under its mutex before it sleeps.

**Fix.** A writer has a budget of records: 2 on the loop, and 4 elsewhere. If its send took all output, it now uses the rest of that budget for what was added meanwhile. Without the bound, other threads could keep a caller in `send` indefinitely.
Letting the second thread wait for the first was rejected: it would hold the link's mutex while a preempted thread holds the socket.

**Test.** `OverlappingWriteTest` blocks a writer in `send` and sends from another thread. Its three cases got no delivery for 90 s without the fix.
`ShardTest` counts writes, so all of its cases now wait for `seqlink-peers` first. So does `BlockedLoopTest`, which once missed a write in its count under AddressSanitizer.
