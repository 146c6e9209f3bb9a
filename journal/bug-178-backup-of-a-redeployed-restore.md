# The backup of a redeployed disk omitted a confirmed write

**Found by** the tester of the disk fixes, a model.

**Symptom.** The unused directory from `restore` was copied over its used state, as in [bug 134](bug-134-second-copy-destroys-the-store.md). `backup` before the next start exited with 0 and held 19 of 20 keys.

**Cause.** The copy brought back the `LAST_BATCH` of `restore`. As the record of a clean stop, it counted as exact during that boot.

**Fix.** An unused disk's record has no boot ID, so `backup` asks for `--uncommitted`. Refusing the disk would have missed a copy that ends before the superblock.

**What remains.** By reading, the `LAST_BATCH` of a used disk's clean stop is still trusted if it is copied over a later state in the same boot.

**Test.** Both cases of `test_backup_distrusts_the_last_batch_of_a_redeployed_restore` failed before the fix.
