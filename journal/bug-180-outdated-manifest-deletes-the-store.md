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

## A copy that ended before the manifest

**Found by** the tester of these fixes, a model.

**Cause.** `reinstate` tried other manifests only if the store opened, so it failed if `CURRENT` was truncated, or its manifest missing or truncated.
A failed selection also left `CURRENT` at the oldest manifest and cleared `LAST_BATCH`, by which the only voter detects a lost end of its log.

**Fix.** `corrupt_data` from the store's open also starts the selection. If no manifest is valid, both files are restored.
A store without `CURRENT` is still refused: the first attempt accepted it, and failed `ReinstateUndoesADamageMarkAndAQuarantineOnlyOfIntactData`.

**Tests.** All three cases of `test_store_without_the_copied_manifest_can_be_reinstated`, and `test_failed_reinstate_leaves_the_store_unchanged`, failed before.

**What remains, by reading.** A kill or an I/O error during the selection restores neither file. The data stays quarantined, and the next `reinstate` selects again.
The tester's restored disk with a truncated table was not examined.

**Regression,** from the tester of the final fixes, a model. A successful selection cleared `LAST_BATCH`. With an empty `CURRENT`, a lost end of the log and a reboot, the only voter then served 20 of 40 keys.
The selection now keeps the record as an inexact lower bound. `test_selection_of_a_manifest_keeps_the_proof_of_a_lost_log_end` failed before.
