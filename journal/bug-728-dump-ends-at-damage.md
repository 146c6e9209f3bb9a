# Bug 728: no command exported the records after a damaged one

A known issue of 0.5.0. A recovery from such a store also exited with 0, and elected no leader.

**Cause.** `dump` ended with its scan. And only a failed sync showed that a store cannot be copied, which came after the recovery.

**Fix.** `dump` searches for the next key at which a scan starts, and continues there. It states how many records it has read, and exits with 1.
Splitting the key range recursively was rejected on paper: every part of a damaged block fails, so it would not end.
A damaged monitor without a leader, and without an intact peer that can apply its log, scans its store. `monitor recover` refuses it as the only source if that fails.

The first version of that still accepted the source in three cases: before its first verification had ended, between that result and the start of the scan, and beside an intact peer whose store was behind its log.
The command now waits for the verification and the scan, for up to `--timeout`. So a recovery that needs a copy of the store starts later, by the time of one verification of that disk.

The source's last verification could be an hour old. So a monitor without a leader now verifies its disk again once it hears a member whose store is behind its log. That happens once for each loss of the leader.

**What remains.** Damage that follows this verification is found only by the copy, and `status` then advises the next step. No check can exclude damage that comes after it.

**Test.** `test_dump_prints_the_records_after_a_damaged_one`, `test_dump_skips_only_the_damaged_block_of_a_table` and `DamagedRecordTest.LastStoreReportsAnUnreadableRecordBeforeARecoveryNeedsIt`.
For the three cases: `ClusterStatusTest.AdvisesNoRecoveryBeforeTheOnlyStoreIsVerified`, `DamagedRecordTest.LastStoreIsUnverifiedUntilItReportsAnUnreadableRecord` and `test_advice_ends_if_the_source_cannot_provide_its_damaged_store`.
`DamagedRecordTest.LastStoreReportsDamageThatFollowsItsPeriodicVerification` was the expected failure. `KnownIssueLastStoreReportsDamageThatFollowsItsVerification` now damages the record later.
