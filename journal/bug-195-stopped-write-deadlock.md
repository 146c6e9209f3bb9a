# A damaged store deadlocked in RocksDB after a restart

**Found by** a model's review of the assumptions about dependencies.

**Symptom.** The only monitor had a damaged table, and had run without compactions until level 0 held over 36 files. After a restart it applied nothing, and ignored SIGTERM.

**Cause.** A restart enables compactions again, and with them the limit at which RocksDB stops writes. The first write waited for a compaction while it held the write queue.
That compaction failed, and its listener called `SetOptions`, which needs the queue.

**Fix.** The store has no stop limits for the backlog of compactions. RocksDB still delays writes from 20 files on, by a rate that falls while the backlog grows, and a delayed write
always ends. The only remaining stop is that for full memtables, which a flush ends on other threads.

| Option | Outcome |
| --- | --- |
| Call `SetOptions` from another thread (argued) | It waits for the same queue, and each new compaction fails again |
| Store the damage, and open without compactions (argued) | It misses a backlog that exists when the damage is first met |

**Test.** `FileVerificationTest.DamagedStoreWithManyTablesAcceptsWritesAfterARestart`.
Its first form also passed without the fix, because RocksDB merged the small tables while the first compaction ran. It now waits for that to fail.
