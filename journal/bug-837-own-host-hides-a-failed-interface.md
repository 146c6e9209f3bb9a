# Bug 837: a probe from its own host kept a daemon without a network from being flagged

**Found by** a tester of the fix of [bug 820](bug-820-cut-daemon-without-monitor-is-flagged.md), a model, on real processes. That fix caused it, and no release has it.

**Symptom.** A host has two interfaces with one daemon each, and one interface fails. If the witnesses shared a zone, that daemon got no flag, and its callers waited 6.4 to 6.8 s instead of 0.2 s.

**Cause.** The host's other daemon reached it without a network, and that counted as an answer in every round. The simulator's faults were all of whole machines.

**Fix.** Such an answer counts only if the prober is itself reported, or stalled by its paths. The cut is then one of the whole host, whose other daemon is not flagged either.

**Test.** `UnresponsiveTest.DaemonThatAnswersOnlyItsOwnHostIsFlagged`. The tester's script now sees the flag after 0.29 to 0.32 s.

**Limit.** If the other daemon has a lasting bad path of its own at that time, the callers still wait for the mark-down.
