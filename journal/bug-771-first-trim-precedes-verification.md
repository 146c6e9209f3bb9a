# Bug 771: the only monitor lost a record that decayed in its store

**Fixed,** unless the disk has no space for a second copy. It was found by reading the [disk repair](disk-repair.md), and is a known issue of release 0.5.0.

**Symptom.** A record of the only monitor's store decays, and its value is lost. If a change of the map or of access meets the damage first, no key is served ([bug 727](bug-727-write-blocks-the-only-monitor.md)).

**Cause.** After the log's first trim, the store was the only copy.

**Fix.** The only member writes a [checkpoint](../docs/internals/disk-repair.md#checkpoints), and keeps the log from there on. The rebuild from a whole log is the same repair with an empty checkpoint.

| Option | Result |
| --- | --- |
| Verify the disk before the first trim | Built first. It saved only records that decayed before that trim. It remains for a disk without space |
| Replay the retained log over the readable records | Rejected on paper. It needs the state at the log's base, and helps only if every record of the damaged block is recent |
| A second store that applies the log before each trim | Rejected on paper. It doubles the CPU time of the apply, and its files keep changing |
| An immutable copy, written again after half the store's size in log bytes | Chosen. A bulk load costs little CPU time. A longer interval would lengthen each start, which reads the whole log |
| Copy whatever the free space | Rejected on paper. The copy could fill the disk, which stops the monitor at each start |

The first version caused bugs [839](bug-839-checkpoint-fills-the-disk.md) and [841](bug-841-rebuild-without-space-blocks-all-keys.md), and missed [840](bug-840-monitor-add-deletes-the-last-copy.md).
It also missed [844](bug-844-no-checkpoint-after-a-repair.md) and [845](bug-845-recovery-ignores-the-checkpoint.md).

**What remains.** Two copies need the space of two. A record that has decayed in the store is not repaired if the checkpoint or the log is damaged too. `backup` and `dump` do not read a checkpoint beside an intact log, so start the monitor first.

**Tests.** `CheckpointTest` replaces the expected failure, and `test_only_monitor_repairs_its_store_after_its_log_was_trimmed` runs the programs. The simulator's subject `damage` now requires the only member to repair
any damage of its store beside an intact log and checkpoint. `OnlyMonitorDamageTest` keeps its expectations, on a disk without free space.

`MonitorDiskTest.FlippedBitInStoreIsNeverServed` raced with the repair, and now makes the checkpoint unreadable first.

**Cost.** Twice the disk space: 2.3 GB instead of 1.3 GB for a store of 1 GiB. The rebuild of that store paused the monitor for 1.7 s.
No write is slower, because a monitor with a checkpoint omits the trial of bug 727. These are three alternating runs from Python, on three cores of a heavily loaded machine:

| | Before | With checkpoints |
| --- | --- | --- |
| 8 writers fill 1 GiB with values of 64 KiB, writes a second | 489, 382, 1,457 | 495, 407, 2,850 |
| Their slowest write, ms | 113, 234, 47 | 96, 139, 24 |
| 64 writers of 100 bytes, writes a second | 3,204, 2,758, 12,867 | 4,332, 4,030, 13,550 |
| The monitor's CPU time for those 32,000 writes, s | 5.8, 4.6, 3.2 | 3.2, 3.2, 1.6 |
