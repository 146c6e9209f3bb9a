# Bug 450: a leader resigned although every monitor was as slow

`PausesBelowHalfASecondAndFalseDisconnectsCauseNoElection` pauses every monitor for up to 480 ms in each 580 ms. It had an extra election in 4 of 60 seeds, and passed only because its one seed was not among them.

**Wrong guess.** The test's name suggests a follower's timeout or a false disconnect. The traces of two seeds showed neither: the leader resigned, because it needed 0.25 s for a commit.

**Cause.** A leader resigns if it is four times as slow as one follower in four consecutive seconds. Random pauses give some follower such a run by chance.

**Fix.** The leader compares itself with the highest of a follower's last eight estimates. A slow disk is still compared with the latest one, because no pause imitates it.

**Test.** That test now runs 16 seeds, with local reads and watch streams.
