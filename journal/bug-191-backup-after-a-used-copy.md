# The backup of an overwritten disk lacked a confirmed write

**Symptom.** A stopped monitor's directory was copied, the monitor confirmed another write, and the copy was merged back. `backup` exited with 0 without that write.

**Cause.** The copy restored the store's `CURRENT` and `LAST_BATCH`, so the later entry looked uncommitted. [Bug 178](bug-178-backup-of-a-redeployed-restore.md) had fixed that only for an unused copy.

**Fix.** The copy lands beside the live files, in a directory with an earlier name: see [volume directories](volume-directories.md).

**Tests.** `test_backup_is_complete_after_a_used_copy_overwrote_the_disk`, and `test_no_partial_copy_changes_a_later_state` for every file of four earlier states.
