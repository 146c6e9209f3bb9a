# Bug 769: `monitor recover` trusts a second store that is not yet verified

**Open.** No fix has been tried. Its expected failure is `ClusterStatusKnownIssueTest.AdvisesNoRecoveryBeforeOneOfTwoStoresIsVerified`.

**Found by** the tester of the fix of bug 728. Of five monitors with trimmed logs, three were empty and two had a damaged record. `monitor recover` ran within a second of their start, exited with 0, and no leader was elected. Nothing was lost.

**Cause.** `has_store_for_log` counts a store as intact while its disk is unverified, so `check_source_is_usable` returns before its wait. It should return `timed_out` until one of the stores that it relies on is verified.
