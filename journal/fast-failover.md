# Failing over from a silent daemon

## Problem

A host that loses power closes no connection. At peak, the surviving writes waited 5.4 s for its mark-down, although dozens of peers had a request
outstanding within 100 ms. An experiment in which each source gave up after a fixed 100 ms waited 0.12 s on one machine, and caused a retry storm
on 200, where ordinary delays reach 350 ms.

## Design

Requests are the evidence, the timeout follows the delays that a process has seen, and the leader decides. [The internals](../docs/internals/failure-detector.md#unresponsive-daemons) have the rules.

| Choice | Reason |
| --- | --- |
| A small report of its own, instead of an urgent status | A status lists every session, and makes the leader evaluate the whole cluster |
| The leader asks the suspect and the witnesses with one query | The witnesses' answers prove their reports fresh, and show how long an answer takes |
| `FaultLocator` is not used | It trusts a witness only after 10 s with the same leader. The suspect's own answer settles which end is faulty, and conflicts go to the locator anyway |
| Timers in an array that the polling thread scans | Nearly all are stopped within 1 ms. The loop's ordered wakeups would cost an allocation and a wake-up for each request |
| An ack for each report | Without it, the subscribers of a monitor in the failed rack learn nothing for 2 to 3 s |

The last two alternatives were rejected by reading the code, and not measured.

## Results

216 daemons of 150 peers and two peak sources of 10,000 writes/s, on 16 cores that other work shared. One run each. Waits are the survivors'
worst-second p99 of the worse stream, for each fault of the workload.

| Workload | Wait, ms | Until every peer has the flag, ms |
| --- | --- | --- |
| `silent` | 71; 63 | 157; 166 |
| `power-loss` (a host; a rack with a follower) | 120; 206 | 154; 461 |
| `power-loss-leader` | 537; 654 | 790; 671 |
| `zone-loss` | 772 | 551 |
| `zone-link` | 2,080 | 2,105 |

The leader commits the flag about 143 ms after the fault: 20 ms until the `PING`, 100 ms of timeout, 20 ms for the suspect's answer, and the rest for
the second witness and the commit. The timeout cannot be lower, because a standby thread needs up to 80 ms to answer beside a blocked handler. If the
leader fails too, its election timeout of 600 ms dominates, and the verdict follows the election by 30 ms.

Two clusters on the same three cores at the same time, with and without probes, differed by -1.3 to +1.3% in CPU time for a message (six runs), and
idle daemons by no measurable amount.

## What failed

**Telling replies by their channel.** The channel rule suggests that a reply is on a higher channel than its request. The load daemon replies on the same
one, so every reply started a timer and used up the limit on `PING`s. That cost 11% more context switches and 6% more CPU time, and delayed the evidence:
a pause was flagged after 449 ms, and `power-loss-leader` waited 2.1 s. Counting the messages in each direction fixed all of these. The first guess
had been that the earlier fault's late answers had raised the timeout.

**A short history.** On the `fleet` profile, with spikes of 150 to 450 ms, one host was flagged in each of two runs: at the first spike, and at a long spike
after only short ones. The initial timeout now lasts for 4 s of traffic instead of 2, and the multiple is 3 for the first 10 s. A delay far above all
recent ones still equals a failure.

**A fixed wait for the rest of a host.** A daemon that was flagged along with its host had only 20 ms to answer, however slow the witnesses' answers were.
The simulator found that.

## Zone links

Both sides of a cut link run and answer, so no daemon is at fault. The slow rules would need over 8 s, and the peak stream already refused writes at 5.4 s. So the rule
uses the probes: it flags after 2 s, and marks down later. Counting the daemons that report the other zone would be wrong, because one faulty host in each
zone makes all of them do so. A matching counts independent bad paths instead.

The first run showed 21 s. The load generator had recorded both zones as one source.

## On 200 machines

One run of `fleet-failover.toml` with 2,400 daemons had no retry storm (0.4% retried) and no false mark-down. The `replication` stream waited 1,778 ms for the pause,
although every peer had the flag after 799 ms, and 3,557 ms for a partition that took up to 1.9 s to install. Both waits came [after the daemons had returned](connect-before-traffic.md#the-return-from-an-outage).

It had 439 false verdicts in 75 s. The monitors' rate-limited logs show 313 verdicts, true ones included: 270 set `is_slow`, often on the same hosts again, and 43 set `is_unresponsive`.
Where a line names the probe timeout, that is 136 to 745 ms. The run preceded [the stricter evidence for `is_slow`](slow-daemons.md#on-200-machines).

The false `is_unresponsive` verdicts hit 35 daemons on seven hosts, for 0.2 to 2.7 s. On the five hosts that were checked, three quarters of their own writes took over 300 ms in such a
second. A witness has one sample a second of such a host, and the host's own daemons have hundreds. So a suspect now gets its own probe timeout, up to twice the median.
On 25 machines, two later runs had 15 and 1 false verdicts, and no `is_slow`.
All 15 were on one host whose tunnel was saturated, and lasted for 0.1 to 1 s. On a quiet network, the rule costs at most 100 ms, and only for a daemon that has just seen a delay of that size.

A later run on 200 machines had 65 false verdicts. Some machines were overloaded, also under plain TCP. Up to 2.6% of the surviving writes of a second took over 2 s, and at most
0.1% were such writes to a fault's targets. The peers had the flags of the pause after 0.9 to 1.6 s.

## The guard against overload

"Off" is a build without probes. 60 daemons on three cores ran `storm-overlap` with failover, at about twice their capacity. 80 ran `silent-fleet-network` at a lower rate.

| | Messages/s, on and off, for each seed | Retried operations, on | False verdicts |
| --- | --- | --- | --- |
| Twice the capacity | 101,100 and 98,600; 103,700 and 93,600; 95,700 and 93,000 | 1.1 to 2.9% | 0 |
| The `fleet` profile | 32,100 and 32,400 in both | 0.4 and 0.5% | 0 |

## On 494 machines

With 5,928 daemons, 25 hosts had their processes killed and their network cut. The surviving writes waited 2,550 ms, and the last verdict took 10 s. Three causes added up:

| Cause | Evidence | Change |
| --- | --- | --- |
| One monitor lagged | 76% of the daemons had most verdicts about 0.1 s after their first peer did, and the other 24% after 2.5 s. Those were also late at other times. One monitor's machine was 74 to 87% busy | None. A subscriber cannot tell that an answering monitor is behind |
| Some daemons closed their connections, but refused no dial | 17 of 300 got no verdict before their mark-down, which fits: a session without a connection sends no probe | A message that waits long for a dial now counts as an unanswered probe. Not run at that size |
| Those mark-downs waited for the epoch budget | They came after 8.3 s | The budget's debt is bounded |

Apart from the injected mark-downs and rebinds, the flags came mostly for several daemons of one host at a time, and many on the same few hosts.

## Saturated links

On 200 machines, surviving writes waited 6.3 s in a pause and 8.9 s in a partition. The histories of that run, split by host, show the cause.

| Suspected | Found |
| --- | --- |
| Verdicts arrive late through one monitor | No. 99% of the peers had a verdict within 0.8 s of the first, and the median within 0.04 s. Every later one was on one saturated host |
| The waits follow the fault | No. Two surviving hosts, 90 to 100% busy, had median writes of 3 to 12 s from second 23 to 56. One of them fell behind before the paused hosts returned |
| The timeout follows the slowest paths | Yes. The pause was flagged after about 1 s. The partition, beside those two hosts, was flagged after about 2 s |

Those hosts were 1% of the sources and 2% of the destinations, so they set the p99. Failing over from them would have halved their load. But they were flagged only for moments.
Each answer up to twice the timeout raised the timeout, so their delays hid themselves. `is_slow` needed ten times that timeout of evidence, without a gap.

`saturated-link.toml` reproduces this with one host of 40. Two rules changed:

1. The slowest tenth of a process's peers can raise its timeout only to 1 s. Below that nothing changes, so rare delay spikes are learned as before.
2. [Evidence of slowness counts by its strength](slow-daemons.md#on-a-saturated-link).

Old and new ran side by side, on 8 cores each of a busy machine. Each cell has the pause and the partition, in ms.

| Seed | Code | Until every peer has the verdict | Surviving writes' worst-second p99 | Refused | Over 5 s |
| --- | --- | --- | --- | --- | --- |
| 1 | Before | 2,056; 2,742 | 9,932; 3,691 | 950 | 943 |
| 1 | Rule 1 | 1,328; 1,163 | 7,516; 2,143 | 683 | 488 |
| 2 | Before | 2,542; 5,616 | Refused; 5,369 | 2,043 | 1,882 |
| 2 | Both rules | 1,305; 1,155 | 2,819; 1,040 | 618 | 219 |
| 1 | And admission that allows for TCP's round trip | 1,328; 1,511 | 1,275; 1,544 | 27 | 16 |
| 2 | The same | 1,344; 1,189 | 1,342; 1,074 | 56 | 9 |
| 2, without the slow host | Before | 1,285; 1,140 | 1,023; 1,040 | 0 | 0 |
| 2, without the slow host | Both rules | 1,280; 1,125 | 1,040; 990 | 0 | 0 |

The cost: the report counts each flag of the saturated host as a false verdict, 20 against 7. Its own writes stay slow until a flag has relieved its link.
A plain quantile of the peers' delays was not built: the limit on `PING`s leaves few samples, and most catch only the end of a spike, so the timeout would fall below the spikes.

The two false mark-downs of `fleet.toml`, and its recovery of over 55 s, were all on one host. It received the busiest session of a `peak` source, which was refused in quiet seconds too, so its link had no capacity for the backlog of a partition.

On 494 machines, 262 false verdicts fell on hosts that had been silent towards two other hosts and the leader, mostly for 0.3 to 1 s, and often on the same ones. A failure looks the same, so only a slower failover would avoid them.

## The guards on 32 cores

`storm-overlap` with `failover = true` for 15 s, seed 21, one run each. "Off" is a build without probes.

| Load | Completed operations, on and off | Retried, on | False verdicts, on | Refused, on and off |
| --- | --- | --- | --- | --- |
| As in the workload | 1,947,465 and 1,947,886 | 0.2% | 0 | 0 |
| Twice that | 3,852,199 and 3,856,566 | 1.1% | 3 | 44,557 and 40,027 |

The `fleet` profile ran only with 160 daemons, as `saturated-link.toml` without its slow host (seed 31). It completed 359,662 and 359,552 operations, retried 0.5%, and had no false verdict.
Seed 2 had one in the warm-up, on a busy machine, both before and after these changes. Its cause is unknown.

A pause of 30 s of two hosts of 20 reset no session. Three of nine shortened `zone-loss` runs had one false verdict each. Their times were not recorded. In a run at half size, the one false verdict came as the zone returned.
