# A backup after an interrupted replay lacked applied writes

**Found by** the tester of the operator's tools, a model.

**Symptom.** A monitor exited on a full disk, restarted and exited again. `backup` exited 0 without 10,800 of 18,500 confirmed writes.

**Cause.** The replay overwrote `LAST_BATCH` with a lower position, which `backup` took as exact. After a reboot, the replay also gave the file
the new boot ID, although the earlier process might have applied more.

**Fix.** `LAST_BATCH` is never lowered. If it is not exact at a start, it stays so until the store passes the end of the log of that time.
The offline commands also apply the log up to its settled index, which helps on a disk whose file 0.3.0 has lowered.

**Tests.** `DiskRecoveryTest.BackupAfterAnInterruptedReplayHoldsEveryAppliedEntry`, `BackupHoldsEverySettledEntry` and
`AppliedIndexStaysUncertainAfterARebootUntilTheReplayEnds`. In the original script, the backup lacks 0 of 18,401 writes.

**Cost.** None.

**A second trigger,** from the tester of the disks, a model: a file system that fails and is mounted again loses its cache within one boot, so an older `LAST_BATCH` counted as exact,
and the backup had 99 of 100 keys. Each batch now also stores its index in the write marker's file on tmpfs, and a lower `LAST_BATCH` is not exact. That costs one more `pwrite` for each
batch, not measured. A missing seal as the sign was rejected on paper, because most kills under load leave none.
The test is `test_backup_distrusts_a_last_batch_that_a_lost_page_cache_has_outdated`.

**A third trigger,** from the tester of the repairs, a model: the marker was found by the directory's path, and a missing marker counted as proof. So the same volume, mounted at another
path, again gave 99 of 100 keys. The record now holds a random writer ID, and is exact only if a marker with that ID confirms it, under any path. A clean stop removes the ID, and each
process syncs its first record, so that a lost cache cannot restore a record without one. Requiring a marker for every record was rejected on paper, because disks of 0.3.0 and 0.2.0 have none.
The tests are `MarkedDiskTest.*`. It costs one `fdatasync` for each start. After a kill, a backup without the monitor's `/dev/shm` needs `--uncommitted` if later entries exist.

**Disks of earlier releases,** and those of a process without a marker, were still trusted within their boot, because their record had the same key as that of a clean stop. A clean stop now writes the
writer ID 0, and a record without an ID is only a lower bound. So their backup needs `--uncommitted` if the log holds later changes, as after a reboot. The test is
`DiskRecoveryTest.BackupDistrustsTheLastBatchOfAnEarlierRelease`.

**What no fix can cover.** Release 0.3.0 can apply an entry before its own log holds it, and a replay then lowers the only record of that. The disk has the bytes of a follower that never received the entry.

**Release 0.5.0** replaced these rules and their tests. A complete backup is taken online, and the offline command exports the whole log. `online-backup.md` has the proof that no export can do more.
