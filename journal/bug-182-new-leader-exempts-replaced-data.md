# A monitor that boots during a forced recovery replaces a write of the kept log

Found by the tester of the recovery fixes, a model. A missing monitor booted while an empty disk synced, and won the first election. Its log ended in a later term
than the kept one, but lacked a write that a lost leader had committed. Both monitors with that write discarded it, and a read returned the earlier value.

## Cause

A follower that hears its leader is exempt from the stop of [bug 10](bug-010-returning-monitor-discards-lost-write.md). The new leader's first append failed log matching,
and its `confirm` then earned that exemption, although it knew nothing of the replaced entries.

## Fix

Only a leader in the history of the log's last entry exempts a follower. Both monitors now stop as `failed`, and keep the write.

Test: `HistoryReplicaTest.LeaderOfTheNewHistoryExemptsNoReplacedData`, which failed before.

## Still open

The command's monitors still elect that candidate. Their stop can leave no majority, so the tester's script, which expects the write to be served, still fails.
`HistoryKnownIssueTest` and `MonitorSeedKnownIssueTest` have the expected failures.

Refusing the vote was argued, not built. A voter cannot tell from a last position whether the candidate has its entries. A monitor that probes again after its sync also copies the returned
log, so neither log might get a majority, and no status would say why. If it ignored that log, the recovery would give up confirmed writes that it keeps today.

## Fixed in 0.5.0

The source now writes the fork before any election, and no monitor of the old history gets a vote ([the design](one-source-per-history.md)).

Tests: `ForcedRecoveryTest.MonitorThatReturnsWithALaterTermNeitherLeadsNorBecomesTheSource`, and
`HistoryScenarioTest.KeptWriteIsServedWheneverAMissingMonitorBoots`, which boots that monitor after each message of the recovery.
