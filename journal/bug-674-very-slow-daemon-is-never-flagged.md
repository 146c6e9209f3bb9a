# Bug 674: a very slow daemon was never flagged

**Found by** a tester of 0.5.0, a model.

**Symptom.** At 40 ms for each call, a daemon's calls waited 26 s, and it had no verdict.

**Cause.** The evidence needed 32 timed responses in one second. A session times one call at a time, so long waits gave almost none.

**Fix.** A call that stays unanswered for a whole period counts with its age, and the responses add up once the evidence has lasted for 3 s. The tester's daemon is flagged after 5.1 s.

Two conditions keep other long calls out: further calls must have been sent behind it, and none of those answered. The 3 s keep a blocked handler from causing the flag, which
[needed another rule](bug-760-blocked-handler-causes-slow-flag.md) for several threads.

With only the flag, `seqlink status` still exited with 0. A slow daemon is now also `stalled` if two witnesses' calls wait for its `stall_threshold_s`. These options were rejected on paper:

| Option | Why not |
| --- | --- |
| Every slow daemon is unhealthy | An answer in 1 ms can be slow, and the flag would stop a rolling restart |
| The daemon times its own queue | That queue can be in its inbox or at the senders, and a tenant's moving backlog is no stall |
| Witnesses report `unconfirmed_age` | A backfill has that age too, and the cause would be `network` |
| A fixed 10 s on the leader | An application with long calls could not raise it |

Plain messages do not count, because their response times are estimates. Nor does a daemon that is only busy.

**Tests.** `CallTimingTest.UnansweredCallCountsWithItsAgeUnlessLaterOnesAreAnswered` and `SlowDaemonTest.DaemonThatAnswersHardlyAnyCallIsFlaggedUnlessThatEndsSoon`, and
`SlowDaemonTest.DaemonIsStalledWhileItsCallsWaitForTheStallThreshold`.

**Cost.** A daemon whose worker hangs, while its handlers keep receiving, is now slow before it is stalled. `ResponseReport` has two new fields, which release 0.5.0 ignores.
