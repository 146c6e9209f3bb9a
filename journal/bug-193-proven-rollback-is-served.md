# Disks that their write markers proved stale served an overwritten value

**Symptom.** Three monitors were stopped and rolled back without a reboot. They elected a leader, served the old value, and were healthy.

**Cause.** With several voters, the marker was only compared for equality. A mismatch made the start unproven, like a reboot, and a cluster
whose voters all answer recovers from unproven disks. The start then overwrote the marker with 0, which erased the evidence.

**Fix.** A disk that lacks the marked write abstains: it keeps its data, and counts like an empty disk until it has copied a current log, or until
`seqlink monitor recover` starts a new history from it. The state is a durable log write, so a later reboot does not clear it. The only voter follows
the same rule, and is no longer quarantined. Three invariants replace the earlier cases:

1. There is one marker for each cluster ID and monitor name. That replaces the search of other paths' markers, and their outdating ([bug 135](bug-135-earlier-copy-at-another-path.md)).
2. Each write of a disk that counts advances the marker, also during a recovery, and no other write does. A separate flag says whether the marker also proves
   the disk current. So an empty or stale disk erases nothing ([bug 154](bug-154-write-marker-is-ignored-or-erased.md)), and the right disk can return.
3. A disk that lacks the marked write continues above it. That replaces the list of given-up markers in the superblock.

**Options that failed on paper.**

- *Any mismatch is stale.* A kill between a write and its marker leaves the log ahead. So does a disk that ran on another machine, and a new `init` is unrelated.
- *Only a voter's writes advance the marker.* A copy could then make many writes in a recovery that never ends, and outrank the copy that serves afterwards.
- *Only `marker > write_id` is stale.* That is [bug 167](bug-167-killed-start-outranks-its-copy.md), which 0.4.0 fixed by reserving each start's first ID. With invariant 2, a
  killed copy is at most one write past the marker. So the other copy's marker lies either above that write or between it and its predecessor, and no reservation is needed.
- *An only voter whose store is ahead of its log has lost nothing,* as 0.4.0 assumed. A copy of a running monitor can have that shape too. The marker now holds the log's last index,
  and the store must reach it.

**What the marker cannot show.** IDs that are more than 2^44 apart count as unrelated, and the start is then unproven. That happens to a disk from before the boot, if an empty
disk was the first to run in this boot. The marker and the disk are then as after moving a current disk here from another machine.

**Tests.** `test_stale_disks.py`, `StaleDiskScenarioTest`, and the simulator's check `stale_disk_counts`. The check knows from the order of the saved images which
of them are stale, and compares no IDs.
