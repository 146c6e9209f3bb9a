# The log in segment files

**Problem.** With the log in RocksDB, each entry was copied into a memtable that nothing read, written twice (write-ahead
log, then a table file), and every `fdatasync` extended a file. The log thread used 0.26 cores at 22,500 writes/s. On the
development disk, 1 KiB with `O_DSYNC` takes 0.20 to 0.24 ms when it appends and 0.13 to 0.16 ms when it overwrites.

| Option | Result |
| --- | --- |
| RocksDB's `recycle_log_file_num` | Not tried. It is incompatible with the recovery mode that reports a flipped byte, and the second write remains. |
| Segment files behind the key-value interface | Not built. Snapshots, point reads and bulk loading would have had no meaning. |
| Segment files behind a log interface | Chosen. About 450 lines. |

**Gain by itself**, 1 KiB writes/s at 256 in flight, two alternating pairs on a shared machine: 31,800 and 33,500 before,
36,400 and 39,700 after; p99 40 and 35 ms before, 26 and 28 ms after. The largest member's peak during a 1 GiB sync fell
from 245 to 180 MiB, although the store's write cache was added in between.

## Telling a torn write from corruption

A reused file has no end, so the first invalid record must be classified. Treating corruption as the end makes a stale
disk. Treating a torn write as corruption makes an empty one, on all five monitors at once after a power loss.

- Each record names its segment, its offset and the offset of its write. A valid header of a later write after an invalid
  record proves corruption. A later record of the same write does not, because sectors reach the disk in any order.
- That leaves damage to the last write. So an empty record, the seal, follows each `fdatasync` without one of its own.
  Undetected: damage to the last write together with a power loss before the seal is written back, and a deleted or
  truncated last segment. Both count as a stale disk.
- Each process starts a new segment. Otherwise the remains of one torn write could complete another.
- A segment is renamed and its directory synced before it is overwritten. Otherwise a crash could leave new bytes under
  the old name, in front of valid old records.
- A start syncs the last segment, since a killed process may have left a complete write in the page cache only.

`SegmentLogTest` checks this against a model, with random subsets of sectors lost and with a bit flipped in every byte.
Real power loss: 5 times on all five monitors on the test fleet, and 80 times on one monitor in the audit, with no loss.

**Cost.** The simulator does not run this code, as it did not run RocksDB. Up to 96 MiB of trimmed segments stay on disk.
