# Bug 734: a copy of a running monitor overwrites its live files

**Open, and narrowed.** It is a known issue of release 0.5.0.

**Trigger.** A running monitor's directory is copied. The copy is merged back during that run, or after a kill and before the next start. It has the [live volume's name](volume-directories.md), so it replaces the open log segment.

**Now.** The monitor notices the loss after a reboot too ([bug 733](bug-733-rollback-hidden-by-a-reboot.md)). It serves no key until its peers have supplied the writes, or an operator has accepted the loss.
With one monitor, the later writes are still gone.

**Why the writes cannot be kept at the cost of today's commit.** The copy can be taken at any time, and overwrites every path that existed then. So a confirmed write survives only under a path that did not exist before
it, and each commit would have to create or rename a file, and sync its directory. That would not help against `rsync --delete`, which the monitor cannot tell from a deletion of its disk.
In three alternating runs of 150 writes of 200 bytes on a loaded machine, the median took 0.40 to 0.55 ms with `fdatasync`, and 1.42 to 1.79 ms with a rename and a sync of the directory too. That was rejected.

A rename need not be synced, because a start could accept either name. In three alternating runs of 300 writes, the median was 0.10 to 0.19 ms without it, and 0.25 to 0.37 ms with it, on ext4 and a loaded machine.
That was not built either. It would keep only the log's end: the copy also overwrites the superblock and RocksDB's manifest, so the entries that were trimmed since the copy would still be lost.

**Test.** `test_copy_of_a_running_monitor_changes_nothing_after_its_kill` stays the expected failure.

## The attempt that was built

A prototype renamed the whole volume before the only voter confirmed each write, and opened its files through `/proc/self/fd`. That also protects the superblock and the manifest.

| Case, with one monitor | Today | Prototype |
| --- | --- | --- |
| A confirmed write survives a kill and `cp -a` of an earlier copy onto the directory | 0 of 3 | 3 of 3 |
| It survives if the volume is deleted first, as by `rsync --delete` | Not run | 0 of 3 |
| `cp -a` of the directory fails beside one writer | 0 of 30 | 24 of 30 |
| That copy lacks a key that was confirmed before it started | 0 of 30 | 14 of 30 |

So it trades one loss for another. An operator who copies a running monitor does so for a backup, and half of those backups would be incomplete. It was not landed.

**No fix within the directory is possible.** A copier lists a path, and then opens it. If the file with the next confirmed write keeps that path, the copy overwrites it later. If it does not, the copy can miss the file.
Only a second, complete copy of the data under other paths avoids both, and it must be outside the directory to survive `rsync --delete`. That is a second monitor.
