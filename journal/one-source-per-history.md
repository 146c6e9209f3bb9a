# One source for each history

## The problem

In 0.4.0, each monitor of a forced recovery decided by itself to skip to a new range of terms, and whichever monitor then won the election recorded the fork. `init` and
`restore` wrote every disk separately. Three open bugs had that cause: a missing monitor could boot and win that election ([182](bug-182-new-leader-exempts-replaced-data.md)),
disks that were restored at different times did not match ([176](bug-176-later-restored-disk-fails.md)), and `init` could form a second cluster under an existing ID (20).

Each earlier fix had added a rule: pending forks with a timeout, an exemption while the old leader was in office, an expiry of that exemption after a pause, the shared term of one command, and a log state for unused restores.

## The design

One monitor writes the fork before any election, and Raft runs only between monitors with the same forks. [Consensus](../docs/internals/consensus.md#histories) has the steps.
Options marked "argued" were rejected on paper.

| Question | Option | Outcome |
| --- | --- | --- |
| Where the ID is | In the log's metadata, with a sync for every other monitor (argued) | Each power loss with one dead monitor would copy the whole store to every survivor. Stored forks of 0.3.0 and 0.4.0 would still need their own comparison |
| | In the fork record | Kept. The member list already follows truncation, trimming and sync, and a prefix of the kept log copies only what it lacks |
| The order of two histories | Ancestry alone (argued) | Two recoveries from disjoint survivors have none, and versions need the clock anyway. The ranges of terms stay, as the order and no longer as the identity |
| Who picks the source | The command, in a second request (argued) | The simulator would not run that choice |
| | The fenced monitors | Kept. Their logs are frozen, so they agree without a message |
| What the fence stores | The command (argued) | A copy of the disk from that moment would later install without a quorum, and could lose a write inside the fault budget |
| | The flag of a disk that is known to be stale, and the command's term | Kept. A crash costs one more command |
| A fenced minority, when the missing monitors return | It stays fenced (argued) | The others serve, so `recover` refuses to run, and nothing frees it |
| | It drops the command, draws a new run ID, and probes again | Kept. Either the source never counts it, or its next round sees the fenced majority |
| A fenced monitor whose undecided entries the source replaces | It discards them, as in 0.4.0 | They can be the last copy of a confirmed write |
| | It stops like any other | Kept. That needs an election without a commit just before the disaster. The operator saves the disk and repeats the command |
| A more recent log that only the monitors reach | Copy it, as in 0.4.0 | That is how bug 182 replaced the log that the operator had accepted |
| | The first round refuses, and names that monitor | Kept |
| Growth from one member | A fork at the promotion (argued) | The learner can hold that entry before the leader's disk does, and the leader may then rightly lead the ancestor |
| | A fork at each unproven start of an only voter (argued) | The stale copy's history would be the later one, and would stop the real cluster |
| | A fork at the first addition, which keeps versions and watches | Kept |
| The first election after `init` | Any monitor (argued) | The others could commit without the source. If they were then wiped, its untouched disk would start the cluster again |
| | Only the source's name | Kept. A wiped source still has that name |

At first the clock ordered all histories with a common ancestor. `reinstate` on a copy from before the growth then started the latest one, without any fence, and its first message would have
stopped the healthy cluster. The grown history now wins (`ReinstatedCopyOfAnOnlyMemberYieldsToTheGrownCluster`, which failed before).

`only_voter_list_index` stays. A copy on a second machine can have a matching write marker, and then does not wait for its learner.

## Costs

- A running follower of an isolated leader, with unconfirmed writes that the recovery gave up, now stops as `failed`. In 0.4.0 it rejoined if it heard the fork within 3 s of its leader's isolation.
- The first leader of a history pads like any other, so versions skip another 1,024.
- A monitor that restarts between the fence and its install can cost one more command. So can a command that races with a cluster which is just recovering by itself.

## Measurements

Seconds from `seqlink cluster init` to a healthy status of 5 local monitors, alternately, on 4 busy cores:

| Store | 0.4.0 | One source |
| --- | --- | --- |
| Empty | 0.6, 0.6, 0.7 | 0.8, 0.8, 0.7 |
| Restored, 256 MiB | 2.9, 2.7, 2.9 | 2.7, 3.0, 2.9 |

In 10 recoveries of real monitors, 3 of 5 disks were wiped, and a random monitor was killed and restarted 20 to 200 ms after the command's start. Five trials ran two commands at once.
Six needed one more command, none needed two, and each kept its last write with its version.

The final simulator passed `core` seeds 10,000 to 39,999 and `node` seeds 1,001 to 8,000, with 5,975 forks, 1,022 interrupted recoveries and 61 reverted only voters. Earlier sweeps found:

| Symptom | Cause | Change |
| --- | --- | --- |
| An exception in a fenced monitor | Its forced claim voided its own reply in an open round | Such a round is ignored |
| `voter_behind` | A lagging monitor, or a learner, recovered from a reverted only voter | The wait of bug 151 applies to every monitor that judges such a list |
| `no_progress` | A monitor dropped the command while it was still reaching the others | It waits 1.5 s before it may drop it |
