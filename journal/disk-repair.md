# Repairing the log and the store separately

**Problem.** Release 0.4.0 had one answer to all damage: quarantine the whole disk, and start empty. That made one flipped bit as costly as a lost drive, so damage on a majority stopped the
cluster ([bug 148](bug-148-majority-quarantines-itself.md)), and a forced recovery then deleted intact stores ([bug 189](bug-189-recovery-deletes-intact-stores.md)). Because a quarantine was so costly, it
needed its own agreement protocol: damage IDs, verifications on request, a majority of intact voters, an exit, and six recipes for operators.

## Options

The first three were rejected on paper, by the counterexample given.

1. **Abstain after any damage, and keep the data.** The simplest. But an abstaining monitor counts toward no quorum, so a flipped bit in two stores needs an operator.
2. **Keep a prefix, and claim the lost last position in probe replies.** A monitor with an intact vote counts toward the recovery quorum if some complete log reaches its claimed
   position. The node needs no new state. But if two stores are lost and the third monitor lags, the two intact logs hold confirmed writes that nothing can use. It also changes the wire format and
   restart rule 4.
3. **Replace a store with the replica's own sync.** A syncing replica accepts no append. Two damaged monitors of three would stop commits for the whole copy, which 0.4.0 did not.
4. **Treat a committed hole as a trim, and replace the store below the replica.** Chosen. The core needs one opaque metadata field and one function to trim. No message changes, so a
   monitor of 0.4.0 can provide the store.

An unplanned gain of 4: a monitor applies the entries before its hole, and provides that store. So logs with different holes repair each other without a protocol for single entries. That is
not complete. If a log has several holes, the entries between them are only archived, although they could fill a peer's hole.

## Smaller decisions

- **A damaged log is copied at the start, not repaired in place.** In place, the damaged segment stays until it is trimmed, which takes months in a quiet cluster, and each verification reports it. The
  copy also makes the old log an archive by the same switch as a store.
- **A running monitor trims instead.** A copy would block the log's thread, and the store's memory already holds the entries. The price is a sync for a follower that lags at that moment.
- **The member list is in each log write, not in the superblock.** A hole can contain a change of the list. A record that is written at each flush of the store would miss it.
- **A write whose entries were never replaced is recognized by its term,** not by parsing the damaged record's header, which can be the damaged part.
- **Archives stay in their directories.** Moving them into a subdirectory would not be atomic with the superblock.

## Every deletion, against "never the last readable copy"

| Place | Why it is safe |
| --- | --- |
| Quarantined databases, once the disk was initialized again | It was not (bug 189). Now only after the same history has committed past the archive, and holds its [last committed write](bug-271-archive-deleted-after-undetected-rollback.md) |
| The old store after a sync | The new one is read back, has the provider's digest, and is at a higher index. A damaged old store is archived |
| Databases that the superblock does not name, at a start | Only beside intact live databases, or if unreadable. Otherwise they are archived |
| Tables that RocksDB's manifest does not name | A store that the log cannot continue is opened read-only, and copied before any write |
| Trimmed segments | The flushed store holds them. It was not safe with a damaged store, which now keeps the log up to its limit, as does [an unverified one](bug-272-log-trimmed-before-verification.md). Damage that no verification has found yet remains a gap |
| Damaged segments of a running monitor | After a flush and a verification of the store |
| A failed or torn log write, and the space after a seal | Never acknowledged. A log with any damage is not written at all |
| Entries that conflict with a leader's | Uncommitted, within one history |
| A staging store after a failed sync; the databases of a failed or interrupted `init` or `restore` | Copies of a peer's store or of a backup |

## What the simulator found

`monitor_simulator --subject damage` damages any number of disks beside lagging monitors, and ends each start at a random write.

- **An archive was deleted with the last copy of a write** (seed 252, bug 222). Both superblocks were lost, and a crash had left an empty new log beside the old one. The archive of both was described by the log with
  the higher number, so it looked empty. The most recent log now counts, and each database of an archive is judged by itself before the deletion.
- **The repair is not complete** (seed 48, bug 223). The only intact store is behind its own log, and the missing entry is only in logs whose stores have a damaged record. Those stores are ahead, so they accept no
  earlier one, and a monitor takes no entry below its own base. It was [fixed later](bug-838-only-intact-store-lacks-an-entry.md).

## A write that first meets the damage of every store

This remains open ([bug 148](bug-148-majority-quarantines-itself.md)), for trimmed logs. `reinstate` now ends the outage: it keeps the entries before that write, in a new history. Two more options were rejected on paper. Letting the monitors agree that the entry fails is unsafe, because a stale disk with an intact
block can return and apply it. Applying it with an unknown result needs no agreement, but makes the digest, the retry record and the watches' history unknown too. A check on another thread before each proposal was not built.
It would not cover changes of the map.

## A disk without superblocks chose its damaged store

Seed 9307542 of `damage` lost both superblocks while an archived store and its replacement had the same position. The start made the damaged one live and archived the other, so a forced recovery gave up writes that the archive held.
Preferring the later database caused [bug 860](bug-860-lost-superblocks-choose-the-checkpoint.md), so it now prefers the intact one.
