# Bug 769: `monitor recover` trusted a second store that was not yet verified

**Found by** the tester of the fix of bug 728. Of five monitors with trimmed logs, three were empty and two had a damaged record. `monitor recover` ran within a second of their start, exited with 0, and no leader was elected. Nothing was lost.

**Cause.** `has_store_for_log` counted a store as intact while its disk was unverified. And a damaged monitor did not scan its store while a peer offered an intact one, which may be unverified too.

**Fix.** The command waits, for up to `--timeout`, unless the recovery would succeed with every unverified store damaged. A damaged monitor without a leader always scans its store.

**Test.** `ClusterStatusTest.AdvisesNoRecoveryBeforeOneOfTwoStoresIsVerified` replaces the expected failure, and the tester's script passes.
That expected failure had three monitors. Two damaged stores are then a majority, so the recovery is right whatever the verifications find. The new test has the tester's five.

**Cost.** A damaged monitor that has no leader reads its store once more.
