# Bug 879: a leader counted staged bytes that a restarted follower had lost

**Found by** seed 7106875 of the monitor simulator's subject `node`, as `no_progress`. Seed 9201819 of `fence` had the same cause.

**Cause.** Both followers restarted while the leader had a backlog of staged writes. The leader sent each append with only an ID, the follower dropped it, and the next heartbeat repeated it.
That seed has one entry in flight, so each write took 110 ms, and the backlog outlasted the check's 10 s. With the defaults, one heartbeat repeats a whole batch.

**Fix.** A follower's new run ID clears what the leader has recorded of its transfers.

**Test.** `StagedWriteTest.RestartedFollowerGetsTheBytesAgainBeforeTheirAppend`, and the seed.

**Cost.** A follower also draws a new run ID without a restart, as in a recovery. Its pending transfers then start again.
