# Bug 872: the verification accepted a checkpoint that opened as an empty database

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has no checkpoint.

**Cause.** RocksDB takes a MANIFEST with a truncated or overlong record for an interrupted write, and opens the tables before it. The verification read only those, so the store's next damaged record was lost.

**Fix.** Opening a checkpoint compares its position with the superblock's. The position is the last thing that a copy writes, so every shortened checkpoint lacks it.

**Test.** `OnlyVoterTest.CheckpointThatOpensAsAnEmptyDatabaseIsWrittenAgain`.

**Cost.** None.
