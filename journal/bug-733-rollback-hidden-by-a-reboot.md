# Bug 733: a reboot hides the rollback of a data directory

**Found by** the reading of release 0.5.0's known issues, by a model.

**Symptom.** The data directory of the only monitor, or of every monitor, is replaced by an earlier copy, and the machine reboots. The monitors serve the earlier state to new clients.

**Cause.** The only evidence of a rollback was the write marker in `/dev/shm`. The proof in [bug 19](bug-019-lost-end-of-the-log.md) covers the rollback of a whole machine, and not that of one directory.

**Fix.** `PersistentWriteMarker` copies the marker's write ID and last index to a file beside the configuration file. A start without a marker of this boot uses the copy. A disk that lacks that write abstains,
as it does without a reboot. The copy is written after the log, so it is never ahead of an intact disk. It never proves a disk current.

| Option | Result |
| --- | --- |
| A synced write in each commit | Rejected in bug 19: a second `fdatasync` for each commit |
| A background write each second, and one at a clean stop | Chosen. No commit waits |
| The volume's name instead of the write ID | It changes only at a start or a stop, so it misses [a copy of a running monitor](bug-734-copy-of-a-running-monitor.md) |
| A file in `/var/tmp` | The systemd unit has `PrivateTmp=yes`, which deletes it at each stop. The unit's configuration directory is its writable `StateDirectory` |

**What remains.** The copy shows nothing if it is rolled back too, or if its directory is read-only, which the monitor logs once. After a kill or a power loss, it misses a rollback of only the last second.

**Tests.** In `test_stale_disks.py`, `test_rolled_back_directory_is_stale_after_a_reboot` fails with release 0.5.0. `test_copy_of_a_running_monitor_is_stale_after_a_power_loss` covers the background write.
Two more check that a current disk serves after reboots, and without a usable copy. The tests that need an undetected rollback now remove the copy too.

**Cost.** One thread, and one `pwrite` and `fdatasync` of 32 bytes in each second that has a log write. Not measured. An intended rollback of every monitor now needs `seqlink monitor recover` after a reboot too.
