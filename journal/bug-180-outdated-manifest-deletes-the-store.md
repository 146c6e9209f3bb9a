# An interrupted redeployment made the start delete the store

**Found by** the tester of the disk fixes, a model.

**Symptom.** A copy of the unused directory replaced the store's `CURRENT` and ended before `superblock`. The start deleted 12 of 14 table and blob files and quarantined the rest, and `reinstate` failed.

**Cause.** The checks of [bug 134](bug-134-second-copy-destroys-the-store.md) need an unused superblock. RocksDB's read-write open deleted the unlisted files before `Replica::create` compared the store with the log's base.

**Fix.** A read-only store passes that comparison first. The condition is the same, so a crash causes no new quarantine. If the store is behind the log, `reinstate` selects the latest manifest whose store
passes its digest and reaches the log.

**Rejected on paper.** A refusal at any manifest later than `CURRENT`. RocksDB's source writes and syncs a new manifest before it replaces `CURRENT`, so a crash leaves one.
A repair by the start itself: an earlier used copy looks the same, and its superblock may lack a mark of divergence.

**Test.** `test_store_with_an_outdated_manifest_is_kept_and_can_be_reinstated` failed before the fix.

**Cost.** A start opens the store twice if the log's base is above 0. The time was not measured.
