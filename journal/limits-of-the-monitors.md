# Limits of the monitors that stay in 0.4.0

The fixer of requests, a model, went through the limits that the manual of 0.3.0 admits. The arguments come from reading, unless they name a run.

## No fix is possible

| Limit | Why |
| --- | --- |
| More than F damaged disks lose writes | A confirmed write is on M disks. If those are rolled back and their machines rebooted, every disk is as in a run without the write. No protocol can tell the two runs apart |
| A live snapshot is not covered | It restores the process and `/dev/shm` with the disk, so the monitor is exactly one that was paused. Only a recovery before every vote and acknowledgement would notice, and the snapshot can follow that too |
| Removed monitors that keep running extend the budget to earlier member lists | A majority of an earlier list whose disks precede the change has no record of it, and need not reach anyone who has |
| A `max_stale_disks` below F can lose writes silently | The setting is the operator's statement that fewer disks are stale, and buys availability with exactly that. The default assumes nothing |
| A forced recovery or a second `init` loses history | The only copies are on disks that do not answer, or were erased. The alternative is to wait, which is the default. Both need a command |
| After reboots, writes need more than a majority | After a reboot, a disk equals an earlier copy of it. With 3 monitors, A and B confirm a write, A goes down, and B returns rolled back: B and C are a majority without the write. Only a counter outside the disk, such as a TPM's, would prove B current |
| A restore takes its versions from one machine's clock | They must exceed versions that were issued after the backup, by a cluster that is gone. The backup has no trace of them. `--min-version` takes the operator's knowledge instead |
| A cluster from 0.1.0 keeps the grant `* write ""` | Release 0.1.0 had no grants, so its programs may use any key, and nothing records which. An upgrade that removed the grant would refuse them. The changelog's upgrade steps include its revocation |

## An attempt failed

**A client accepts any incarnation of a monitor for a new session.** With the call of `clear_peer_identity` disabled, the client keeps P2 toward monitors, and
`IsolationTest.RunningClientReachesAMonitorThatRestartsWithALowerIncarnation` fails (1 run): no write for 60 s, with "the peer's incarnation is superseded". The monitor has lost its
incarnation file, and may not take a higher number from a client, because any client could then reset the monitors' sessions. Consensus fences the old process, so no read or write is wrong.
Left to try: the bounded rule by process age that servers with static addresses now use.

**With a static address book, P2 does not hold across the receiver's restart while two namesakes run.** This one was not attempted. The receiver would have to sync each peer's new incarnation to its disk
before it dispatches, and a client has no disk.

## A fix is left to try

| Limit | State |
| --- | --- |
| A monitor that has just synced cancels older watchers if it becomes the leader | They get `not_found` and must list again, so none misses a change silently. The sync could also copy the provider's retained log, up to 128 MiB more. Not attempted |
| A large value on saturated CPUs stops other writes for seconds | The log is ordered, and the value is one entry: [bug 45](bug-045-large-value-on-saturated-cpus.md). Splitting it into several entries needs a version gate. Not attempted |

## Narrowed, or harmless

- **A block of the store** is now verified after each start and every hour: [bug 139](bug-139-latent-corruption-of-the-store.md).
- **A truncated log** is now noticed through `LAST_WRITE`, except when that file is lost or rolled back with it: [bug 19](bug-019-lost-end-of-the-log.md). That is a stale disk.
- **A monitor on an empty disk** now learns the revocations from any member, before its sync: [bug 21](bug-021-revoked-key-through-a-follower.md). Until it hears one, it has no source for them.
- **A lagging or unproven provider need not refuse a sync.** Its store is still a committed prefix, a sync never lowers an index, and the requester votes only after its own recovery.

## ThreadSanitizer does not see races through RocksDB

`race:librocksdb.so` also hides a race of seqlink's own if one of its stacks passes through RocksDB. Without it, the first 100 s of the monitors' unit and integration tests gave 75 reports. Their top frames are
allocations, copies and mutexes in over ten functions of RocksDB, some without a symbol, and seqlink's own hashing and copying. They were not diagnosed one by one. A list of functions would depend on RocksDB's build, and each omission
would fail CI at random, so the suppression stays. An instrumented build of RocksDB is left to try.
