# Bug 770: a revoked administrator can force a recovery on monitors that have lost the revocation

**Open, and not diagnosed.** `test_forced_recovery_keeps_a_revocation` failed in 2 of 9 runs of the full suites, in the case where only monitor.0's credentials still have the revocation.
Once the revoked key's `monitor recover` exited with 0. Once it failed, but the cluster was committing afterwards.

The other two monitors are a majority, and can learn the revocation only from monitor.0. **It is a regression:** with many copies of the case at once, it failed in 5 of 12 runs, and in 0 of 24 on cbf51342.
The suspects are the fix of bug 744, which changed that exchange, and that of bug 740, which delays an empty monitor's start. Neither has been bisected.

**Test.** That case is an expected failure, which is not strict because the bug is intermittent. A second case runs its other assertions without the revoked key's attempt. That weakens the test until the bug is fixed, and nobody else has reviewed it.
