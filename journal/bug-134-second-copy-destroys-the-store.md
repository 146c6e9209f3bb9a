# A repeated deployment destroyed the store

**Found by** the tester of the operator's tools, a model.

**Symptom.** The unused directory from `init` was copied again over the same monitor's used one. The next start deleted every table and blob file, and then quarantined what was left: 0 of 20 keys on three monitors.

**Cause.** The copy restores the store's first manifest, and RocksDB deletes the files that it does not list. The directory ID cannot show this, because both copies have the same.

**First fix.** An unused superblock beside a log with later writes shows it, and the start was refused unless the log could replay the whole store. That kept the files, but nothing could read them. Where the
log sufficed, the monitor ran with the unused superblock, which by reading loses a mark of divergence or damage.

**Fix.** The copy replaces only `superblock`, the first segment, and the store's `CURRENT`, first manifest and `LAST_BATCH`. RocksDB's page on the MANIFEST says that manifests have ascending numbers and that
`CURRENT` only names the latest, so the used store's manifest survives. The term and the vote are in the log's later segments.

- From its first start on, a disk writes `SUPERBLOCK_COPY` before each superblock. An unused directory has no such file, so the copy leaves it. It keeps the marks, and the store's number after a sync.
- A start tries the manifests from the latest down, because a crash can leave an incomplete one. It accepts one if a read-only store passes its digest and the log continues from it.
- The superblock is restored last, so a crash repeats the repair. Without a valid copy or manifest, the start is refused.

**Rejected on paper.** A repair without the copy of the superblock. The disk of a `failed` monitor would then have the bytes of a correct one, and would vote.

**What remains.** A directory from the `init` of release 0.3.0 has no directory ID. After a wipe or a quarantine, the used log has another ID or number than the copied one. Those disks have the files of a new
cluster that was deployed over an earlier one with the same cluster ID, whose data must not be served ([bug 25](bug-025-init-over-old-disk.md)), so no start can repair them.
`test_unused_disk_copied_over_a_replaced_one_loses_no_key` is the expected failure. A copy that also deletes the later segments is a rollback ([bug 19](bug-019-lost-end-of-the-log.md)).

**Tests.** `test_unused_disk_copied_over_its_used_state_loses_no_key` and `test_repair_of_an_overwritten_disk_skips_an_incomplete_manifest`, which adds every 16th prefix of the manifest and also passed with all, failed before the fix. The
first replaces `test_unused_disk_copied_over_its_used_state_deletes_no_store_file`, which expected the refusal. `test_overwritten_disk_with_a_damaged_store_is_refused_and_kept` now checks that a refusal changes no
file. `test_store_survives_a_second_deployment_of_the_unused_directory` was the expected failure, and `OverwrittenDiskTest.*` covers the marks, a sync and a wrong digest.

**Cost.** One more atomic file write for each change of the superblock, not measured. A repair reads the whole store. After a trim, `dump` and `backup` refuse such a disk until a start has repaired it.

**Since release 0.5.0,** a copy lands beside the live files ([volume directories](volume-directories.md)), and this repair is gone.
