# Bug 731: a disk of an early release that was copied over another was served

A known issue of 0.5.0.

**Symptom.** With the programs of release 0.2.0, a cluster was initialized, run and written to, and the directory of a second `init` was copied over it. This release opened that mix as the new cluster, with the old cluster's log.

**Cause.** Logs of 0.1.0 and unused logs of 0.2.0 have no write IDs, by which a mix of later ones is detected.

**Fix.** Before the migration, the disk is refused if no single run of that release can have written it:

- Its tables come from two RocksDB databases. This was the first fix, and missed a copy that has no table or has replaced them all.
- An `OPTIONS` file follows a later `MANIFEST` than the current one. Each start opens the store once, so this covers every unused disk that was copied over a used store.
- Its log changes an entry without changing that entry's term.

**What remains.** Any other mix has the copy's store, beside older files such as a crash during an open leaves, and a log whose writes Raft permits. That is [the proven limit](bug-025-init-over-old-disk.md).

**Tests.** `test_disk_of_release_0_1_copied_over_another_is_refused` and the three tests after it, and `EarlierSegmentsTest.SegmentWithoutWriteIdsIsUnrelatedIfItChangesAnEntryWithinItsTerm`.
