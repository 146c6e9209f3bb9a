# A start trusted a write whose `fdatasync` had failed

**Found by** the tester of the monitors, a model.

**Symptom.** One `fdatasync` failed on each of three monitors in turn, and each was restarted. After a clean reboot all three
quarantined their data: 0 of 100 confirmed keys.

**Cause.** After a failed writeback, Linux keeps the pages in its cache as clean ones. The start read the write from there, and its own
`fdatasync` had nothing to write. The reboot left a gap in the write numbers, which voided the whole log before it.

**Fix.**

- A seal proves that the `fdatasync` before it succeeded. A start copies each segment whose last write has none to a new file. That also repairs
  a disk of 0.3.0 whose pages are still cached.
- A failed write is truncated before the process exits.
- A gap voids only the entries that were not settled before it. If the store holds the missing entries, the log is trimmed past them. The offline
  commands share this, so `reinstate` brings back a disk that 0.3.0 has quarantined.

**Failed attempt.** The first fix dropped the last segment's pages with `POSIX_FADV_DONTNEED` and read it again. On ext4, the range of the failed write stayed a
delayed allocation, and each read of it returned `EIO` until a remount, with `O_DIRECT` too. The monitor could not restart. Writing the
same bytes again in place was not tried, because it depends on that same state of the file system.

**Tests.** `test_write_whose_fdatasync_failed_is_not_taken_from_the_page_cache` uses a real thin volume, and needs root.
`test_gap_in_the_log_below_the_store_costs_nothing`, and four cases of `DiskRecoveryTest`. The original script now reads 100 of 100 keys.

**Cost.** A start after a power loss usually copies one segment, and needs the space for it.

**What remains.** If 0.3.0 left a gap above the store's last flush, and the machine lost power before the upgrade, the disk lacks entries that
it needs. It is quarantined, and syncs from a peer. No fix is possible: the entries never reached the disk, and a store that skipped them would be no prefix of the log.
`test_gap_in_the_log_above_the_store_costs_only_its_entries` is the expected failure.

**Second attempt.** The tester of the disks, a model, got the same `EIO` in 9 of 42 full pools, with no lost key, from the seal after the truncation and from
`LAST_BATCH` and `LAST_WRITE`, which a start now reads. That seal is now synced or removed again, and an unreadable one of those files counts as empty and is truncated.
`test_monitor_starts_after_the_writeback_of_its_unsynced_files_failed` covers the files; only the tester's script covers the seal.
