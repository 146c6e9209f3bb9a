# Bug 899: `send_wait` loops that share a worker grow their backlog up to the memory limits (open)

Found by a tester, a model. Release 0.5.0 has no limit at all. It is wider than [bug 797](bug-797-many-send-wait-loops.md) had stated.

**Symptom.** With one worker of 5 ms, 12 loops that start 0.5 s apart queued 351 s of work, without a fault. Eight steady loops queued 158 s after a stall of 3 s, and up to 651 s after a pause of 3 s.

**Cause, by reading.** A session whose messages wait behind those of the others sees no progress, and takes that for a stall. Its limit grows, and its burst gives the other sessions a longer gap.

**No fix was tried.** The receiver would have to report that its shared queue moves to a session that has had no release, and such a report would have to postpone the stall. Today it reports only a session's own progress.

**Test.** `SendWaitKnownIssueTest.BacklogOfLoopsThatShareAWorkerStopsGrowing` is the expected failure, for the case without a fault.
