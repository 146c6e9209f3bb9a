# Bug 731: a disk of release 0.1.0 that was copied over another was served

A known issue of 0.5.0.

**Cause.** Those logs have no write IDs, by which a mix of later ones is detected.

**Fix.** Before the migration, the table files of the store must come from one RocksDB database. A mix in which the copy has replaced every table is still not detected.

**Test.** `test_disk_of_release_0_1_copied_over_another_is_refused`.
