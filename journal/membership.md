# Member changes, fencing and slow leaders

Release 0.1.0 took the member list from each monitor's configuration file, fenced a replaced process only in memory, and
assumed one stale disk after 2 s. Each of these lost confirmed writes after an ordinary operator action. The options
marked "argued" were rejected on paper, and not built.

## The member list

Single-server changes in the log, with the usual wait for a commit in the leader's term. Joint consensus (argued) would
double every quorum rule, recovery's too. The new part is recovery: a rolled-back disk has a rolled-back list, so probe
replies are judged by the list of the most recent log among them.

- Refusing to start on a list that differs from the stored one (argued) would stop a monitor that was down during a
  change and got the new file. The stored list rules, and the mismatch is reported.
- The first version announced every list that a new monitor passed while it copied the log, including lists of monitors
  that were all gone. A client could have adopted one. Only an initialized member announces now.
- One of 500,000 seeds deadlocked. A leader crashed before its own write, so only a learner held the entry that removed
  the second voter. That voter took itself for removed, and the first needed its vote. Recovery now ignores such a learner.
- Generations made three mutations of the confirmation rule survive 10,000 seeds, because the directed sequence gave its
  stale replies to a collector that had claimed none. The sequence now waits for the claim.

## Fencing

A disk ID in the member list (argued) misses a copied disk, and needs a leader before a replacement can vote. Generations
need neither: each unproven start registers one with its recovery quorum, and confirmation rounds carry them all. A
directory that was moved away and back is then the same case as a replaced process, so boot IDs were not needed.

A process that crashes after registering with one peer leaves a generation that can surface later. Stopping the running
voter for it would be wrong, so only a generation that a quorum confirmed fences; any other causes a new recovery.

## The write marker

A counter is not enough: after a rollback of an unacknowledged write, two different writes share a number. The mutation
`write_id_is_a_counter` shows a stale read at seed 549. Write IDs therefore start at a random value in each process. With
them, a majority of restarted processes recovers with two of five monitors down, and the simulator found no violation.

## Slow links

| Problem | First attempt | Result | Final |
| --- | --- | --- | --- |
| A log copy outlasts its timeout | Double the timeout | 3 of the first 154,000 seeds waited 10 s after the network had healed | Wait while rounds overtake the provider's probe replies |
| A 16 MiB entry delays heartbeats past a 600 ms election timeout | (argued) | | Rounds have their own channel. Five such writes over a shared 200 Mbit/s loopback caused no election. |
| A leader's link loses packets | Median of 5 round trips | Replaced at 30% loss, not at 15%, where writes fell from about 330 to 45 per 5 s | Second highest of 8: replaced after 20 s at 10%, 8 s at 15% and 7 s at 20%. At 5% it stays, with half the write rate. |
| A leader starved of CPU time | Discount the monitor's own pauses, to survive storms | (argued) Never replaced | The mean wait is added to the estimate |

The loss figures are single runs of five monitors on loopback, on a busy machine, with nftables dropping the packets.

## An edited list at the upgrade

A disk of 0.1.0 stores no member list, so the first rule was to adopt the configured list once all of its monitors agree.
That was wrong for a subset that agrees with itself. Two lagging monitors of five listed only each other, the other three ran
with correct files, and 20 of 20 confirmed writes were lost while `seqlink status` exited with 0.

Now such disks listen for 3 s, three times the longest dial backoff, and probe every monitor that probes them. A reply from an
omitted, initialized disk blocks the adoption until the next start. This cannot be complete: if the omitted monitors are
unreachable, the subset looks like a smaller cluster. An operator's confirmation would close that case, but would stop every
correct upgrade too. Instead, `seqlink status` is unhealthy and names both lists once an omitted monitor returns.

## Results

| Run | Result |
| --- | --- |
| `core`, seeds 1 to 1,000,000; `node`, seeds 1 to 20,000 | No violation. The last 300,000 `core` seeds had a stricter liveness check; the others excused a stall that the availability rule did not cover at the end of the run. |
| `forced_by_any_majority` | Survived 10,000 seeds, until some runs ended by wiping a majority. Then seed 2447. |
| `membership_benchmark`, three runs on a busy 32-core machine | Slowest write: 862, 287 and 253 ms during the replacement, and 670 to 770 ms in 15 leader pauses |
| `storm-overlap`, three runs on that machine | No election with a 600 ms timeout |
