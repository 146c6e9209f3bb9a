# Bug 728: no command exported the records after a damaged one

A known issue of 0.5.0. A recovery from such a store also exited with 0, and elected no leader.

**Cause.** `dump` ended with its scan. And only a failed sync showed that a store cannot be copied, which came after the recovery.

**Fix.** `dump` searches for the next key at which a scan starts, and continues there. It states how many records it has read, and exits with 1.
Splitting the key range recursively was rejected on paper: every part of a damaged block fails, so it would not end.
A damaged monitor without a leader or an intact peer scans its store, and `monitor recover` refuses it as the only source if that fails. Before its first verification has found the damage, the command still accepts it, and `status` then advises the next step.

**Test.** `test_dump_prints_the_records_after_a_damaged_one`, `test_dump_skips_only_the_damaged_block_of_a_table` and `DamagedRecordTest.LastStoreReportsAnUnreadableRecordBeforeARecoveryNeedsIt`.
