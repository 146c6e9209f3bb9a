# Bug 521: a refused sender waited until a whole backlog had drained

The audit's `replay_isolation` reported `late_on_writable`: after a partition, a backlog of 35 s drained over a slow link, and a refused send got `on_writable` 6 to 20 s later.
The limit is cut to what takes 150 ms, so nothing passed until almost all of the backlog had gone.

A sender that has been refused for 3 s now gets room for one message. Admitting in proportion to the drain, as TCP's rate reduction does, was rejected by reasoning: at the start of an overload
those messages wait behind the whole backlog, and would be far over 1% of the admitted ones.

**Test.** `SlowLoopTest.RefusedSenderContinuesWhileALongBacklogDrains`.
