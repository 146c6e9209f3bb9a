# Monitor storage and sync

**Problem.** A sync must replace the store atomically without touching the log, in bounded memory, and a log fsync must
not wait behind the store. The options below were decided by reasoning; none was built both ways or timed by itself.

| Decision | Rejected | Why |
| --- | --- | --- |
| Two RocksDB instances, named by a superblock | One instance with column families | The switch becomes one rename, and a write stall of the store cannot stall the log |
| No write-ahead log in the store; flush every 5 s | An unsynced write-ahead log | It writes each value a third time, and a power loss can cut an earlier log file and keep a later one. The cost: the dump of a killed monitor is up to 5 s old |
| `kTolerateCorruptedTailRecords` for the log | The default, point-in-time recovery | The default turns a flipped byte into a silently shorter log, which is a stale disk |
| Metadata in its own column family | A key beside the entries | That key makes every table file of the log overlap, so they would be rewritten by compaction |
| Trim by metadata and `DeleteFilesInRange` | `DeleteRange`, or a delete for each entry | No tombstones, and RocksDB 7.8 has a known `DeleteRange` defect |
| Table files written directly, 4 sealed in parallel | Write batches into staging | No memtable and no compaction. The files do not overlap and nothing compacts meanwhile |
| Retry results in pages of 32 | One record for each request, or one for each client | The first needs a range scan for each write, the second rehashes kilobytes at 256 in flight |
| Expiry by sampled log index | Timestamps in entries | No wall clock |
| A diverged monitor keeps its disk | Setting it aside | If the leader is the wrong one, four good disks would be discarded |

**Wrong guess.** The first plan had a lagging voter re-enter recovery, to have one path. With two monitors down that
deadlocks, where Raft makes progress, so a voter syncs as a voter.

**Later.** The log left RocksDB, which replaced the first and the third to fifth rows: see `monitor-log-segments.md`.
`monitor-performance.md` has the measurements.

## Release 0.3.0: one column family

**Problem.** The metadata record had a column family of its own, and `atomic_flush` was trusted to save both at the same
batch. RocksDB 7.8's `CompactRange` flushes them without stopping writes in between (its defect 11148), so a process
that died after a blob collection had records ahead of their metadata, in 18 of 24 timed trials of an outside check.

| Option | Verdict |
| --- | --- |
| `CompactFiles`, which does not flush | Not built. It repairs one caller of a flush, needs its own choice of files to bound the temporary space, and has no option that forces blob collection |
| Exclude batches while `CompactRange` starts | Not built. The call does not say when its flush has been scheduled |
| The metadata under the empty key of the records' family | Kept. A memtable holds whole batches, so no flush can separate them. The reason for two families, overlapping table files, had applied only to the log |

The second family was also why a truncated MANIFEST prevented every start: RocksDB reports a missing family as an invalid
argument. At an open, that code and "not supported" now count as damage. A test truncates, flips and deletes each file of a store.

A failed collection had ended its thread, on the wrong assumption that every failure also fails the next write. RocksDB
recovers from `ENOSPC` in a compaction by itself, so the collection is now retried.
