# Bug 144: a slow path marked a running daemon down

**Found by** a tester of the core, a model.

**Symptom.** With a round-trip time of 2.2 s, or a queue of 2 s, on one host's link, its daemon was down as `unreachable_address` although it delivered every message.

**Cause.** Each probe of an address had a fixed timeout of 1.5 s for the connect, and again for the answer.

**Fix.** Before the probe of an observed peer expires, its timeout becomes four times the kernel's round-trip time of that peer's session, up to 8 s.
A longer fixed timeout was rejected on paper: it would delay the detection of every wrong address. The probes of neighbors keep 1.5 s, because their
failures only make a daemon that the leader hears `stalled`.

**Test.** `TimeoutFollowsTheRoundTripTimeOfTheSession`.

**Cost.** One listing of the sessions in each poll in which a probe expires. With a round-trip time above 375 ms, a wrong address is down later.

**Still open: congestion.** With the fix, the run with a delay of 2.2 s had no mark-down. In the one run on a saturated link of 1 Mbit/s with a queue of 2 s,
the daemon was down as `no_progress` instead, with the CPUs 84% busy. That is another rule, which this fix does not change. No fix has been attempted, and no test shows it yet.
