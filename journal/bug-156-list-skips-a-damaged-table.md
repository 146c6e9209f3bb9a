# A list silently skips a damaged table

**Found by** the tester of [bug 148](bug-148-majority-quarantines-itself.md)'s fix, a model, who also found the cause.

**Symptom.** One bit flips in the first block of the second table of a level, on the leader. `kv list` prints 45,066 of 90,000 keys, and exits with 0. Release 0.3.0 does the same.

**Cause.** A bug of RocksDB 7.8.3 ([pull request 11782](https://github.com/facebook/rocksdb/pull/11782)). At the end of a table, a level's iterator returns a sentinel for range tombstones. The merging
iterator steps past it without checking the level's status, and drops that level. So every scan could end early with `OK`, also that of the map at a start. A sync and a backup compare a digest, and would have failed.

**Fix.** Both iterators over the store set `ignore_range_deletions`, which removes the sentinels. No release has written a range tombstone.

**Test.** `FileVerificationTest.ScanAndCompactionFailAtTheDamagedFirstBlockOfALaterTable`. Its compaction fails at that block with or without the fix, so this version of RocksDB drops no record there.

**Cost.** None.
