# A repeated deployment destroyed the store

**Found by** the tester of the operator's tools, a model.

**Symptom.** The unused directory from `init` was copied again over the same monitor's used one. The next start deleted every table and blob file, and then quarantined what was left: 0 of 20 keys on three monitors.

**Cause.** The copy restores the store's first manifest, and RocksDB deletes the files that it does not list. The directory ID cannot show this, because both copies have the same.

**Fix.** An unused superblock beside a log with later writes shows it. The store is then first opened read-only, and the start is refused unless the log can replay everything beyond it.

**First attempt.** Refusing every such disk. That would have refused one with an untrimmed log, which a replay repairs completely.

**Limit.** The files are kept, but no command repairs such a store. If the copy has replaced the log's only segment too, nothing in the directory shows it.
`test_store_survives_a_second_deployment_of_the_unused_directory` is the expected failure of the first. A repair was not attempted. The second did not reproduce, because a start begins a new segment:
after one run and the copy, clusters of one and of three monitors served 5 of 5 keys, with and without their write markers. A copy that also deletes the later segments is a rollback ([bug 19](bug-019-lost-end-of-the-log.md)).

**Test.** `test_unused_disk_copied_over_its_used_state_deletes_no_store_file`. It fails in a build without `check_overwritten_store`.

**Cost.** None for other disks.
