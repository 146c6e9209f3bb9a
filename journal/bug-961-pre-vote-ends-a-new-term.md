# Bug 961: a pre-vote ended a term that had just been won

**Symptom.** Larger announcements changed the simulator's schedules, and seed 84 of `SlowLeaderGetsASuccessorInTimeWithEverySeed` then needed 14 s for an election on a disk of 3 s.

**Cause.** A voter refuses pre-votes while it writes its vote. Another monitor's pre-vote arrived in the millisecond between that write's end and the winner's first append, and was granted.
The new term ended the winner's, at the cost of three more slow writes.

**Fix.** The refusal lasts for one `failover_timeout` after a vote for another monitor, or until a leader is heard.

**Test.** That test. It meets the case only with some schedules.
