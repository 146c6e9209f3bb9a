# Bug 777: a light session with a slow peer is refused without a queue

Found in the simulator, or by reading the code. With 60 messages a second and a peer that waits 1 s for a CPU in each round, 32% were refused. This was a known issue of 0.5.0, from [bug 520](bug-520-refusals-without-a-queue.md).

**Cause.** The session looked like one of a dense overload.

**Fix.** The peer reports how long its queue takes. A gap in the progress that is over 256 times as long counts as base delay, up to 1 s.

**Tests.** `LightSessionTest.PeerThatWaitsForACpuRefusesNothing`.

[The receiver's report](queue-report.md) has the design, its costs and the failed attempts.
