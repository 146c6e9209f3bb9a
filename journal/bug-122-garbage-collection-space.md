# One round of garbage collection rewrote nearly all live records

**Found by** the tester of the runbooks, a model.

**Symptom.** After a bulk import and later overwrites of a few keys, the store peaked at 2,455 to 2,473 MiB, against a documented 2,159.

**Cause.** RocksDB's cutoff is a share of the number of blob files, and the oldest quarter of them held nearly all live bytes.

**Fix.** Each round lowers the cutoff until the live bytes of its files fit in a quarter of the size limit. The sizing table now also counts the log's spare segments.

**Test.** `RocksDatabaseTest.CollectionOfLargeOldFilesRewritesAQuarterOfTheLimitAtMost` rewrote 400,320 bytes before, against a limit of 150,000. In one run of the original
script the peak was 2,170 MiB, which includes flushes during the round.

**Cost.** Such a store can need more rounds, each of which compacts the table files.
