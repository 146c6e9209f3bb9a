# Bug 681: tasks starved the peers with a backlog

Found by a study of daemons that fall behind. Beside tasks of 35 ms, 180 peers with a backlog together got one slice of 500 us in each round. It was a regression of 0.5.0.

**Cause.** The backlogs get as much time as the round's other work, but at most 500 us for each regular turn, so that a sleep does not count. Tasks added nothing to that limit.

**Fix.** The tasks' time counts, up to 250 ms in a round. Without that limit, a task that blocks for 10 s would make new messages wait for another 10 s of backlog turns.

**Tests.** `ShardIsolationTest.BacklogGetsSeveralSlicesAfterALongTask` and `TurnAllocatorTest.TasksAreOtherWorkUpToALimit`.

In the tester's script, the handlers now get 0.96 of the tasks' time, against 0.02, and a peer's longest gap is 0.2 s, against 6.5 s.

**Later.** In elapsed time, one preemption used up the backlogs' budget, and in thread CPU time it would not end for handlers that sleep. It is now elapsed time
less the run-queue delay, on both sides of the comparison. See [send coalescing](send-coalescing.md).
