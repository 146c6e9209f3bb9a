# Bug 845: with a damaged store and log, every command ignored the checkpoint

**Found by** the tester of the fix of [bug 771](bug-771-first-trim-precedes-verification.md), a model.

**Symptom.** The only monitor's store did not open, and its last log entry had decayed. `status`, `recover` and `reinstate` advised a restore, although the checkpoint and the log held every other write.

**Cause.** The log's repair was planned from an empty store.

**Fix.** In that case the checkpoint becomes the store, and the unreadable one an archive.

**Tests.** `CheckpointTest.RecoveryContinuesFromItIfTheStoreAndTheLogAreDamaged`, and the tester's script. `test_recover_refuses_to_start_from_a_disk_without_any_entry` now damages the checkpoint too.
