# Bug 283: a split vote beside a slow disk delays the election

**Found by** `SlowLeaderThatEveryQuorumNeedsGetsASuccessor`, when [the feature entry](feature-version.md) moved its timing. That page has the cause.

**Symptom.** Every quorum needs a voter whose log writes take 3 s. After it has resigned as the leader, the next commit sometimes takes over the test's 15 s.

**It is not new.** On release 0.4.0, 6 of 2,000 seeds exceed 15 s from an idle cluster, and 5 of 4,000 runs with requests in flight. The longest took 20.9 s. So the first guess,
that an idle start avoids it, was wrong: it only lets the test's one seed pass.

**Open.** `SlowDiskKnownIssueTest` is the expected failure. It searches for a seed, so a change of the timing does not outdate it.
