# Bug 889: a receiver's pause let steady `send_wait` loops queue minutes of work

Found by a tester, a model. A regression from the fix of [bug 865](bug-865-stopped-peer-delays-send-wait.md), in no release. After a pause of 2 s, 12 loops had queued 74 to 382 s of work.

**Cause.** A stopped peer paced only a sender with a measured rate. A session that shares a worker is served in bursts, or waits for the receiver's limit, and so often had none.

**Fix.** Any sender whose wait has seen progress is paced, by the window's throughput if no sample has given a rate. A wait for the receiver's limit counts as a wait. The tester's script leaves 1.4 s of work.

**Cost.** The sessions' rates can add up to more than the peer's: 60 simulated loops queue 2.4 times the pause.

**Test.** `SendWaitTest.LoopsThatShareAPausedPeerQueueUnderThreeTimesThePause` fails without the fix.
