# Monitors refuse growth before a disk is full

**Problem** ([bug 907](bug-907-full-disks-stop-all-monitors.md)). Five tenants within their quotas filled three disks of 400 MiB. All monitors exited, and `seqlink status` had
exited with 0 until 12 MiB were left. After restarts, deleting every key did not always bring the quorum back, because the garbage stayed: the collector tolerated 512 MiB of it.

Four things take a monitor's disk: the live records, their garbage, the retained log (160 MiB, or over 4 GiB during a peer's sync) and the temporary files of a compaction or a sync.
A limit on the first alone protects nothing.

## Options

| Option | Verdict |
| --- | --- |
| An alarm in the log, as in etcd | Rejected on paper. It needs a feature version, so it would not protect a mixed cluster, and each refused value would still be written to every log |
| A static limit, derived from the disk's size | Rejected on paper. The defaults need 272 MiB for the log and 512 MiB for garbage, so a disk of 400 MiB could store nothing. It also ignores other programs' files |
| Refuse below a threshold of free space | Too slow alone. A measurement is up to 1.2 s old at the leader, and clients can write hundreds of MiB in that time |
| **The leader refuses, with credit from each member's measurement** | Chosen. No format changes, and the bound holds at any write rate |

A measurement names the log position that it covers. The leader charges three bytes for each later byte of the log: one each for the log, the store and the store's rewrite.
Without credit it answers `would_block`, which clients retry.

"Growth" needs the old values, so the leader uses the trial that quotas already had, on a read lane. Only a full cluster pays for that.
Leased keys and changes among values of up to 128 bytes do not count as growth. Otherwise no lock could be taken, and no take-over could store its writer.

## What yields first

The log's limit is continuous: its present size plus whatever free space exceeds the reserve. A switch between a long and a short log would oscillate, since each trim ends the shortage.
A log that is the last intact copy of a damaged store never yields. During a shortage the collector allows a sixteenth of garbage, and sizes each round by the free space.

On three disks of 400 MiB, the tenants now store 214 MiB before the refusal. After the deletion, 351 to 361 MiB were free.

## Wrong guesses

- The first version measured five times a second in a task of its own. The lane already had an idle probe once a second, which the measurement now replaces. It is faster only during a warning.
- A trim started at 5/4 of the limit. With a large `retained_log_mib`, that quarter exceeded the reserve. The limit is now a maximum.
- At its floor, one member first blocked every value. A stray file on one disk would then have stopped all locks, where release 0.5.1 only lost that monitor. Small writes that do not grow now need only a majority.

## What stays

A silent member does not count, because a minority's failure must not stop the writes. A smaller disk can therefore overflow while it catches up ([bug 960](bug-960-smaller-disk-overflows-after-absence.md)).
A disk with less than 80 MiB free accepts no new key, where release 0.5.1 ran until it was full.
