# Bug 283: a split vote beside a slow disk delays the election

**Found by** `SlowLeaderThatEveryQuorumNeedsGetsASuccessor`, when [the feature entry](feature-version.md) moved its timing. That page has the cause.

**Symptom.** Every quorum needs a voter whose log writes take 3 s. After it has resigned as the leader, the next commit sometimes takes over the test's 15 s.

**It is not new.** On release 0.4.0, 6 of 2,000 seeds exceed 15 s from an idle cluster, and 5 of 4,000 runs with requests in flight. The longest took 20.9 s. So the first guess,
that an idle start avoids it, was wrong: it only lets the test's one seed pass.

**Fix.** A monitor grants no pre-vote while its grant to another candidate waits for a write. A refused pre-vote cannot harm safety, and the refusal ends with that write.

| Time until the next commit, 3,000 seeds | Before | After |
| --- | --- | --- |
| Up to 9 s | 526 | 2,997 |
| 9 to 15 s | 2,470 | 3 |
| 15 to 21 s | 4 | 0 |

10,000 new `core` seeds passed. Of 10,000 new `node` seeds, 7103845 and 7106875 ended with a request that had no answer yet, under a stable leader. The second fails without this fix too.

**Test.** `SlowLeaderGetsASuccessorInTimeWithEverySeed` was an expected failure. It now requires 15 s of each of 100 seeds, which seed 80 misses without the fix, and 9 s of 95 of them.

**Cost.** If the first candidate fails during that write, the second one needs a further pre-vote after it.
