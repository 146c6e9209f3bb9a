# A new disk that was copied over an old one served the old cluster's data

**Found by** the tester of the operator's tools, a model.

**Symptom.** After the runbook's `rsync` to one reused machine, a new cluster listed the old one's 100 keys and honored its grants.

**Cause.** The copy replaced the superblock and segment 1. The later segments named no disk, and loaded as the most recent log.

**Fix.** A log draws a random ID when it is created, and the first write of each segment holds it. Segments with different IDs are refused, by a start
and by the offline commands. That also covers a second `init` under the same cluster ID, and a disk that has run before the copy. A disk from the `init` of
0.3.0 has no ID, and is refused if it has never started but has a used log. Both checks, and that for other databases, now come before RocksDB opens, which
deletes the files that it does not know.

Numbering the databases from the clock, as `restore` does, would not have covered disks from 0.3.0.

**Test.** `test_disk_copied_over_that_of_another_cluster_is_refused` also checks that no file changes. The original script passes.

**Cost.** Disk format 5, because 0.3.0 would add segments without the ID.

**A hole in the first fix,** from the tester of the disks, a model: an upgraded log kept the ID 0, so two disks of 0.3.0 still mixed after the upgrade. Such a log now draws an even ID for its next segment.
The only change of ID that loads is from 0 to an even one, and only under a superblock of format 5. The tests are `SegmentOfAnEarlierFormatCannotFollowAnUpgradedOne` and
`test_released_disk_copied_over_an_upgraded_one_is_refused`.

**Two used disks of earlier releases** were first thought to carry no evidence. They do: each write of formats 3 and 4 names the ID of the one before it, and the IDs within a process are
consecutive. So the first write of a segment must continue the previous segment, also across writes that a failed `fdatasync` lost. A disk that is not yet upgraded is refused if it does not.
The tests are `EarlierSegmentsTest` and `test_used_released_disk_copied_over_another_is_refused`. The cost: a disk of 0.3.0 that has lost a whole untrimmed segment from its middle can be refused too.

**What no fix can cover.** Format 2 has no write IDs, so only a write number that does not ascend shows a mix. A disk from the `init` of 0.2.0 does not record that it is unused, and
its only segment is the one that the older disk began with, so their mix has the log of one disk that has run.

## Since release 0.5.0

A disk lives in a directory that no copy has ([volume directories](volume-directories.md)). From its first start under this release, a disk of any format can no longer be mixed with another.
The test is `test_released_disk_copied_over_another_is_ignored_or_refused`. What remains is a mix of format 2 disks that was made before that start.

**Claim.** No program both opens every disk that release 0.1.0 can write, and refuses every directory in which one such disk was copied over another.

**Proof.** It suffices to give one mix that is byte for byte a legal disk. In format 2, only the superblock names the cluster and the monitor, and the log and the store hold no random ID of either.
Consider two clusters of one monitor, A and B.

1. A is initialized, runs, confirms `put(k, v)`, and is killed before it flushes its store. Its directory holds A's superblock, segment 1 from `init`, segment 2 from the run, and an empty store.
2. B is initialized, and its directory is copied over A's. The copy is interrupted after the superblock. Call the result X.
3. In another execution, B itself runs as A did, with the same requests, clock readings and random numbers. No byte of its log or store depends on the cluster ID, so its directory is X.

A program reads the same files and the same configuration, that of B, in both executions. Release 0.1.0 has no write marker, and there is no peer. It must open X in the second execution, so it opens it in
the first, and serves A's key as B's. If the copy completes, it also replaces segment 1, by equal bytes, so the log is still that of the legal disk.

Some other mixes do leave evidence, such as a write number that does not ascend or a store that contradicts its digest, and those are refused or repaired as damage.
