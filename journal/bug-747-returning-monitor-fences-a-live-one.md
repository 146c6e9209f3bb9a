# Bug 747: a monitor of an earlier recovery fences a member of a later one

Seed 8888 of `monitor_simulator --subject advice` found it, the only failure in 9,000 seeds. A live monitor stopped with "another process has replaced this one".

**Cause.** Two forced recoveries did not know of each other. Each raised the generation of a monitor with an empty disk by 4,096, and the first ended higher. A monitor of the first then returned, and reported that generation.

**Fix.** From a request of an earlier history, a monitor takes only the sender's own generation. The answer shows the sender the later fork, and it stops if it has committed in its own history.
Replies still carry every generation, and only they count in a quorum.

| Rejected on paper | Reason |
| --- | --- |
| A forced claim starts from the time of its recovery | It leaves close recoveries unordered, and a wrong clock could overflow the 32 bits |
| The generation counts, but as unconfirmed | The live monitor loses its proof, and then needs a reply of the stopped one |
| Replies of an earlier history carry no generation either | A returning monitor that can rejoin would ignore the live one permanently |

**What remains.** If the first recovery committed nothing, its monitor does not stop, and its replies still fence the live one.
The reverse also occurs, before and after this fix (seed 200719, 1 of 11,000): the source of such a recovery had a rolled-back disk, and a member of the later one knew a higher generation of it. That source stops.

**Test.** `RivalRecoveryTest.MonitorOfAnEarlierRecoveryFencesNoMemberOfALaterOne`, and the seed. `RivalRecoveryTest.KnownIssueMonitorOfARecoveryWithoutALeaderFencesNoMemberOfALaterOne` is an expected failure.
