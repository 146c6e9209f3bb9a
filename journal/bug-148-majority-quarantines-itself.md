# A majority of the monitors quarantines itself at damaged blocks

**Found by** the tester of [bug 139](bug-139-latent-corruption-of-the-store.md)'s fix, a model, on real processes.

**Symptom.** Two of three monitors have one damaged block in a table file, and report it. Later writes start a compaction on each. Both exit, start with an empty store, and the cluster has no quorum.
With three damaged monitors, every key is lost. A client's read, a write of a key in that block, and a sync did the same.

**Cause.** Only the verification waited for an intact majority. Every other `corrupt_data` went to `Node::handle_storage_error`, which marked the disk for quarantine. The monitors run the same
compactions and apply the same writes, so they meet their damage together.

**Fix.** `stop_if_damage_is_repairable` is the only place that marks a disk. Each path reports to the `DiskVerifier`, and gives up only what needs the block:

- Compaction: a listener keeps RocksDB from turning read-only, and disables compactions, which also ends the write stall at 36 files in level 0. It does so in the callback, because the
  garbage collector's thread can itself be waiting for that stall to end.
- A client's read: that read gets `STORE_ERROR`, and the leader resigns in favor of a voter without damage.
- Apply: the store stops, and the monitor behaves as one whose store hangs. Its log still counts, so one intact store keeps the cluster available. A leader that knows of damage reads a key before it
  proposes a write of it, and refuses if that fails.
- A sync's read: the provider refuses. A scan of the retry records is skipped.
- A read of the log by the replica: the monitor is `failed`, but keeps running and announcing, so that it can still be repaired automatically.

**Rejected on paper.**

- Exiting without the mark. The restart replays the same entry before any peer has verified its disk, so a single damaged monitor would never be repaired.
- `paranoid_checks = false`. It also hides failed flushes.
- Applying a write without the old value. The digest and the result of a compare-and-set depend on it, so the stores would diverge.
- Replacing only the store by a sync, which would need one intact peer and no majority. The replica starts a sync only for a trimmed log, and changing that is a change of the protocol.

**Failed attempt.** The garbage collector first took `disable_auto_compactions` as the sign of damage. Two of its tests set that option themselves.

**Holes in the first fix,** from its tester, a model:

- The only monitor blocked itself after ten idle minutes, because the expiry of retry records needed a damaged page. And the check of a write read only its key. Both commands are now applied to an overlay
  before they are proposed (`DamagedRetryRecordsBlockNeitherTheirExpiryNorOtherClients`). An expiry thus reads its records twice, on the maintenance lane.
- A `failed` leader and a follower that had rebooted waited for each other: one for a serving majority, and the other for a reply from every voter. A failed monitor now also gives up its disk if every other voter
  is initialized and has verified its own, with or without a leader (`FailedMonitorGivesUpItsDiskIfAllOthersAreIntactAndWaitForIt`).

**What remains.**

- If no store can apply a committed write, the cluster serves nothing, although its disks stay as they are. That needs damage on every monitor, and a write that reaches the leader's before anything has found it
  (`KnownIssueWriteThatFirstMeetsTheDamageLeavesTheOtherKeysAvailable`).
  **Failed attempt:** applying every write to the overlay before its proposal. That test then passed, but the reads block the node's thread. On three intact monitors whose reads of blob files took 1 s, five writes
  caused 9, 8 and 6 new terms instead of none (alternating runs). A check on another thread would put a second queue before every proposal, and was not built.
- A start that meets damage in the store's metadata or the log's last segment still quarantines at once. The files stay until a majority has provided a copy
  (`KnownIssueMajorityThatRestartsOnDamagedLogsKeepsItsStores`). The last writes can hold a vote or the only copies of a committed entry, so a majority that voted without them could lose a confirmed write. The same
  holds for earlier entries that the store lacks. Continuing within a segment after a damaged record, and replacing only a store, were not built.

**Damage in an earlier segment** had quarantined the disk too. If a write of format 5 follows in another segment, the start now takes the segment as truncated there, which is the gap of
[bug 1](bug-001-failed-fdatasync.md): the later write has the vote, and the store must hold the missing entries. Before an upgrade, a gap can look like a mix of two disks, so those logs are quarantined as before.
`test_damaged_earlier_segment_on_every_monitor_loses_no_key_that_the_stores_hold` failed before, and the two `test_damaged_*_is_quarantined_*` check the limits. Such damage shows only as a warning in the log,
and a follower that lags behind it needs a sync.

**Tests.** `test_majority_with_a_damaged_table_survives_compactions_reads_and_writes`, `DamagedRecordTest.*`, `DamagedLogTest.*`, `OnlyMonitorDamageTest.*` and
`FileVerificationTest.StoreAcceptsWritesAfterACompactionHasMetDamage`. `MonitorDiskTest.FlippedBitInStoreIsNeverServed` expected the only monitor to exit and mark its disk. It now expects exactly one
unreadable key, and the right value for every other.

**Cost.** A single damaged monitor is repaired after its peers' verifications, not at once, and needs an operator while those run release 0.3.0. Until then its store or log can grow. A damaged leader applies each
write to an overlay on the node's thread.

**Release 0.5.0** replaces this fix by [disk repair](disk-repair.md). A majority that restarts on damaged logs or stores keeps its data (`DamagedLogTest.MajorityThatRestartsOnDamagedLogsKeepsItsStores`).
The write that no store can apply remains, unless a log is whole, and `reinstate` ends that outage.
