# A missing or truncated blob file was not noticed

**Found by** the testers of the monitors, of the store's leads and of the guards, all models.

**Symptom.** A monitor without one `.blob` file voted and counted as healthy. After that on each monitor in turn, 0 of 20 keys were readable.

**Cause.** RocksDB checks its table files when it opens, but opens a blob file only at its first read.

**Fix.** Every open, also of the offline commands, compares each live blob file with the size in the manifest. File deletions are disabled meanwhile, so
that a compaction cannot cause a false report.

**Test.** `test_missing_or_truncated_blob_file_is_quarantined`. Both original scripts now read 20 of 20 keys.

**Cost.** One `stat` for each blob file at a start.
