# The identity of a history

Four operator actions lost confirmed writes or gave wrong answers at `ce9c69e`:

| Action | Result |
| --- | --- |
| `monitor recover` gave up writes, and their holder returned | A healthy voter installed its store |
| A watch resumed after that recovery | 51 of 100 new keys and no error, because versions were used twice |
| `init` on a wiped disk, listing only itself | Clients with the right list read stale values and lost every write |
| An upgrade of 0.1.0 disks with a shortened list | 20 writes missing, with a healthy status |

Options marked "argued" were rejected on paper, and not built.

## Naming a history

| Option | Outcome |
| --- | --- |
| A random ID in the log's metadata, in every message (argued) | Equality is the wrong test. After a power loss nothing is given up, and the monitor that was off must rejoin by itself. The forced monitors would also have to agree on the ID before they have a leader |
| A random ID from each `init` (argued) | The monitors are initialized separately, and `init` with the full list on a wiped disk must remain an ordinary stale disk |
| A range of terms for each history, and a fork record in the member list | Kept |

Terms already spread by themselves and order logs, so a leader that depends on a forced monitor always knows that it must record a
fork. The member list is already tracked through truncation, trimming, sync and restart, so the forks needed no new state. Only a
message with forks has wire version 3. A cluster that was never forced therefore speaks exactly the protocol of 0.2.0.

The range comes from the clock, so that two recoveries from disjoint survivors share no term and the later one wins. Safety inside
the fault budget still uses no clock. The monitors of one command can each start a history, which is harmless.

## A second `init`

At first `init` had no identity beyond the cluster ID and the initial list. After an `init` of every disk with the same ones, an old disk's
entries shared positions with the new ones. In one trial it displaced the two other processes, won the next election, and their
cross-checks stopped the cluster.

| Option | Outcome |
| --- | --- |
| The first leader records a fork of the empty log (argued) | Reuses the forks, but every new cluster has 16-digit terms, and with a clock that is behind the old disk's fork stops the new cluster |
| The ID in a member list at index 1 (argued) | Changes the list's version and the store's records, and a leader of 0.2.0 drops the field |
| An ID that an upgraded cluster commits later (argued) | A lagging member could not be told from an old disk. Upgraded logs keep the ID 0 instead, which differs from every drawn one |
| A random ID in entry 1, with no proposal until it commits | Kept |
| Stop at the first append of a leader with another ID (argued) | A paused old leader that resumes would stop healthy monitors. A monitor stops only when a majority of its voters has another ID |

Only a committed ID excludes a peer, because two first leaders can each append one. Two bytes in every message tell an empty log from one of
0.2.0, which skips them. What failed in the simulator:

| First version | Failure | Fix |
| --- | --- | --- |
| An empty monitor chose the ID with the most replies, and dropped the others | The old disk's reply came first and always won, so it never recovered | It chooses among the IDs whose replies suffice |
| A follower with an empty log accepted any ID | One delayed message of the old cluster brought its generations, and healthy monitors lost their proofs | Such a follower recovers again |
| A superseded monitor got no probe reply | With an uncommitted ID it recorded no generation, so it never learned of its successor | It gets one |

Seed 145067 was the simulator's error: it began the second `init` before a replaced process had learned of its successor, and so never
restarted that fenced process.

An old disk that answers before the new log has a write cannot be told from the only current disk among stale ones, so its log returns.

## Restores at different times

A restored log's ID was its first version, which comes from the clock. `seqlink-monitor restore` on each machine, which 0.2.0 allows, then
gave three IDs, and every monitor stopped.

| Option | Outcome |
| --- | --- |
| Require `--time-us` (argued) | Breaks working scripts |
| An ID from the backup alone (argued) | A disk of an earlier restore under the same cluster ID could win an election |
| A restored log without entries counts as empty (argued) | One from another backup can have the highest term, and a healthy monitor would install its store |
| 12 bits of the backup's digest above the first version; without entries, a log matches the later restores of its backup | Kept |

## Raising the versions

| Option | Outcome |
| --- | --- |
| Restart the log at a higher index, as a restore does (argued) | Every other monitor would copy the whole store after each power loss |
| Gaps in the log (argued) | The log, the messages, the segment files and the cross-check all compute indexes from counts |
| Version = index + offset, with the offset in the store's metadata | Kept |

The simulator's first property, that no two writes share a version, failed in 4 of the first 325 `node` seeds. In the one that was
examined, the version preceded the fork. A deposed leader can be the only survivor, and its uncommitted entries then sit at indexes
that the lost majority had committed. In a scripted run, a stale compare-and-set then applied.

| Option | Outcome |
| --- | --- |
| A version from the term and the index (argued) | Never changes a confirmed version. But every election would skip versions and epochs, watches would need each term's offset, and monitors of 0.2.0 would compute others |
| Every version before the fork reads as the fork's (argued) | Simplest, but a plain power loss would change every key's version |
| The fork rewrites every key above the commit index (argued) | The store has no index by version, so applying the fork would scan all of it |
| A compare-and-set that matches such a version fails, and gives the key a new one (argued) | Reads still return the reused version |
| The fork's offset also applies above a stored *settled index*, and reads map stored versions | Kept. No scan and no extra write |

The commit index cannot serve as that bound: it can stop among the kept entries of a fork that the log lacks, and a second recovery would
then keep their old versions. A commit in the current term cannot. The cost is that confirmed writes of the last 2 s before a power loss can
get new versions, because an idle monitor stores the index only with its disk probe. A write for the index alone would add an `fsync` to
each isolated client write.

At first a recovering monitor took the settled index only with the last copied entry. One that had synced the whole store took none, and as
the next leader it renumbered every key: the audit's `budget` scenario found 938 unexplained versions. It now takes the index of every
probe reply whose log is a prefix of its own.

A leader proposes an epoch only after it has applied the previous one, so at most the last kept epoch was reused. Its digest refuses the
subscribers of the other one. If it is unsettled, its changes move to the new epoch and its boots are retired.
At first only memory held the index of that epoch, and a restart or a sync assumed the applied index. One key written just before a clean stop
then retired the daemon that had booted last, however long ago. The store now counts the entries since the last change of the map.

A restore used to refuse a clock behind the backup, so one restore with a clock that was ahead blocked all later ones. It now continues
2^40 above the backup. Adding the clock modulo 2^40 separates two such restores.

## Which store a sync may install

The first rule required a store from the same range of terms. Requiring the current term is simpler, follows from log matching alone,
and also covers a recovery by 0.2.0. The provider that the core names is exempt, because the first entry of a term may need the
requester's acknowledgement.

## A second cluster

Stopping every monitor that meets another origin would let one mistyped `init` stop the real cluster. A monitor yields only to a peer that
its own list omits, that has entries, and that counts it as a voter. The real side is then never affected by a smaller list, nor by a new
monitor that was initialized with a larger one. Until the first probe arrives, two other rules apply: a new disk refuses a configured
list of which it omits a majority, and so does a client. A client of 0.2.0 has no such rule.

A client keeps the first origin that it hears. At first every initialized disk announced one, so a client that met a wrong `init` before
the real monitors refused all of those. Only a disk with entries announces its list now, and a wrong list rarely elects a leader.

For 0.1.0 disks, 3 s of listening for omitted monitors is replaced by the operator's confirmation, through the existing command.

## Seed 137456

An empty monitor merged the generations of any origin, and relayed them. It now records none from a stored origin until the replies
suffice to adopt that list, and then probes again. That costs an empty disk one more write and round trip. Rule 8 still holds, because
a monitor that has not recorded a generation says so, and does not count.

The seed had looked like one in a million. The checker's own model of a proven disk (`lost_proof`), which replaced its trust in
`is_disk_current`, failed in 6 of the first 2,000 `core` seeds before this fix, and in none after it.

## The first million seeds

The first version passed 36,000 `core` seeds. Of 1,000,000 `core` and 120,000 `node` seeds, 11 failed:

| Seeds | Cause | Fix |
| --- | --- | --- |
| 1 `core` | Only a returning monitor knew that a second machine had replaced the survivor | The simulated operator restarts that fenced process, as in other runs |
| 3 `core` | A returning monitor knew higher generations than the forced ones had claimed, and fenced healthy monitors | A claim exceeds the generations of all names, by 4,096 if it is forced |
| 3 `node` | A follower kept a state that the old leader had announced, and compared it with the new history | A change of leader discards it |
| 1 `core` | A monitor with outdated lists never probed the leader that had added it | It probes every monitor that sends it a round |
| 3 `core` | The old leader committed from delayed replies of the lost majority, after the fork | The checker: the operator has given up such an entry |

One rule has only a unit test: an append carries its fork before that commits, so that a monitor with given-up entries cannot acknowledge
it. Its mutation survived 20,000 seeds, because the leader's log must first pass that monitor's commit index.

## Sync chunks of one byte

With chunks of one byte restored, 10 of the first 136 `node` seeds made no progress. A window of 2 bytes carried about 500 bytes/s, less
than the clients wrote. A wider window alone changed little, because each chunk also costs a disk task of about 1 ms. Such runs now
have 48 times the window and 1/48 of the disk time for a chunk, which is the throughput of the 48-byte chunks that they replace.
