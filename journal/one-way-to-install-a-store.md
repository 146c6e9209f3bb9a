# One way to install a store

**Problem.** An online repair replaced the store below the replica, which [was meant](disk-repair.md) to see only a slow store. But the new store can be ahead of the log, and everything that compares histories reads the log
([bug 602](bug-602-store-ahead-of-its-log.md)). A leader also kept requests that waited for entries which the new store already held ([bug 604](bug-604-repaired-leader-confirms-no-write.md)).

## Options

The first three were rejected on paper.

1. **Make the whole repair a sync.** A syncing replica accepts no append, so two damaged monitors of three would stop commits for the whole copy.
2. **Hold the new store until the log has reached it.** The smallest change of the core. But a follower that is cut off from the leader then stays damaged, and a recovery gives up writes that it could have had.
3. **Fail the pending requests, and stay the leader.** The client service also derives from its pending writes whether a change of access is in progress, and the lease timers assume a new term.
4. **Copy beside the running replica, and make only the switch a sync.** Chosen. `Replica::start_repair_sync` judges the finished store against the log of that moment, and `finish_sync` adopts it as any other.

The store is accepted if the log contains its position. Otherwise it must have the same log ID and the same forks, and the log must not be fenced.

**Cost.** The replica ignores appends during the switch, which writes the superblock and its copy. A leader resigns, so the only monitor needs one election after a repair, which starts after `failover_timeout`.
A follower that copies given-up writes from a peer of its old history now stops as `failed`, as that peer does.
