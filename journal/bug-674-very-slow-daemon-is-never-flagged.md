# Bug 674: a very slow daemon was never flagged

**Found by** a tester of 0.5.0, a model.

**Symptom.** At 40 ms for each call, a daemon's calls waited 26 s, and it had no verdict.

**Cause.** The evidence needed 32 timed responses in one second. A session times one call at a time, so long waits gave almost none.

**Fix.** A call that stays unanswered for a whole period counts with its age, and the responses add up once the evidence has lasted for 3 s. The tester's daemon is flagged after 5.1 s.
As for any slow daemon, `seqlink status` still exits with 0.

Two conditions keep other long calls out: further calls must have been sent behind it, and none of those answered. The 3 s keep a blocked handler from causing the flag.

**Tests.** `CallTimingTest.UnansweredCallCountsWithItsAgeUnlessLaterOnesAreAnswered` and `SlowDaemonTest.DaemonThatAnswersHardlyAnyCallIsFlaggedUnlessThatEndsSoon`.

**Cost.** A daemon whose worker hangs, while its handlers keep receiving, is now slow before it is stalled.
