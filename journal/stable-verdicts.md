# Verdicts that are minimal and stable

## Problem

Testers of 0.5.0 found four faults of the verdicts about constant cuts (bugs 663 to 666). The cluster simulator had missed them: it had at most 13 hosts, equal zones,
and faults that mostly ended within 12 s.

`TopologySweepTest` now draws 1 to 6 unequal zones, 2 to 100 hosts and 1 to 200 peers, and holds one cut for 50 s. On the code of 0.5.0, with up to 24 hosts,
144 of 1,000 seeds failed:

| Violation | Seeds |
| --- | --- |
| A mark-down ended during the cut | 92 |
| More daemons were unavailable than the fault had hit, or a majority | 27 |
| A healthy daemon was flagged or down | 23 |
| The map still changed after 40 s | 2 |

## Causes

- One rule marked a zone down, and another one had to keep it down. Their thresholds had nothing in common.
- The zone rule saw only bad paths between zones. It saw neither the good ones, nor the bad ones inside a zone.
- The fault locator divided all bad paths by a sample of the good ones.
- Verdicts changed their own evidence. Flags chose the zone, and a mark-down took paths out of the vertex cover, which turned its witnesses into suspects.

## Design

The fault locator now owns every mark-down for bad paths, and its end. `ZoneLinkDetector` is one function of bad and working paths, which the locator and the flags both call.

| Question | Options | Choice |
| --- | --- | --- |
| How to tell a cut link from a cut rack | A minimum vertex cover as large as the zone. With sparse peers, a real cut has a smaller one | A working path refutes the cut |
| How to know of working paths after 2 s, although a status lists a peer as heard for 3 s | Wait for 4 s. Tolerate a share of them, which compares a sample with a total again | The leader has those paths probed |
| The denominator of "a third of its peers' hosts" | Query all peers, which takes 4 s more and makes each probe addresses. Scale the sample, which is noisy near the threshold | The daemon's own count of its peers' hosts, unless the whole sample is bad |
| What keeps a daemon down | Any two witnesses. A daemon with two cut paths would then never return from a pause | A quarter of the hosts as before, or a cut link |
| Which zone yields | The one with fewer running daemons. With equal zones, every restart would swap them | The one with fewer that are up, unless it holds a majority |

The options that were not chosen were rejected on paper.

## What failed

- **Ignoring flags altogether.** With equal zones and the leader in one of them, the other's daemons are flagged for not answering. The later name then yielded too, and 10 of 24 were flagged. Flags now break a tie.
- **Counting down daemons of the kept zone as faulty.** A larger zone that was marked down while three of its daemons were paused then stayed down as a majority.
- The first version failed 12 of 1,000 seeds:

| Seeds | Cause | Change |
| --- | --- | --- |
| 8 | Right after the mark-down, the daemon's status was outdated, or its witnesses became suspects | Such a daemon still counts as running, and the cover is also computed with its paths |
| 3 | A daemon with a cut path was flagged while it changed its monitor. In one of them, a zone that was down for another cause had also hidden its paths from the locator | A daemon that is stalled by its paths gets 2.5 s to answer. Only a cut that is the best explanation hides paths |
| 1 | Mark-downs followed each other for 41 s, because each made the next one clear | None. The sweep now requires that no verdict ends, instead of a last change within 40 s |

Giving every stalled daemon those 2.5 s failed `FlappingDaemonStaysFlaggedForLongerEachTime`, because repeated pauses also stall a daemon. The reports must have lasted for 3 s, or precede the leader.

After the fix of bug 672, a new leader flagged a small zone briefly in one seed. The first guess was that a greedy matching depends on the order of the reports. That is true, and the matching is
now a maximum one, but the seed still failed. A neighbor's probe had added a bad path that no session uses. Those results now have their own list.

With up to 100 hosts, 2,400 seeds passed, and then 5 of a further 4,400 failed. In four, a change of the leader flagged a daemon whose bad paths only its peers were stalled for, so the 2.5 s now
also apply if the witness is stalled. The fifth is [bug 750](bug-750-zone-flag-ends-during-a-wide-cut.md).

Of 2,400 more, one was that bug again, by its symptom. In seed 31697, with 99 idle hosts, a daemon was marked up at once, because the paths that had not timed out yet counted as good.
For a daemon that is down, only reported paths count again.

The sweep also restarts the leader only from 12 s after the cut. Before the cut shows as `stalled`, the loss of its monitor can still flag a daemon whose paths to two hosts are cut.
`DetectorKnownIssueTest.LossOfItsMonitorFlagsNoDaemonWithTwoNewlyCutPaths` shows that.

After the fixes of bugs 750 and 761, 2 of 5,000 further seeds failed, with up to 24 hosts. Both fail without those fixes too, and are expected failures in `ConstantCutKnownIssueTest`.
Seed 62143 is [bug 767](bug-767-down-witnesses-blame-a-zone.md). In seed 60675, a change of the leader flags a daemon whose cut paths have not made it `stalled`.

## The sweeps of 100,000 seeds

**The detector of 1fd0b678 passed 100,000 new seeds without a failure.** That took 41 minutes at idle priority on 32 shared cores, with this command for each batch of 100 seeds:

```sh
SEQLINK_FIRST_SEED=3100000 SEQLINK_SEED_COUNT=100 SEQLINK_MAX_HOST_COUNT=100 cluster_simulation_test --gtest_filter='*VerdictsAboutAConstantCut*'
```

After 4fda05ac, which changes the daemons' map subscriber, the first 400 of those seeds gave the same traces.

**The final detector fails 1 of 100,000 further seeds,** which is [bug 906](bug-906-cut-makes-a-majority-unavailable.md). It is that of a46c1e26, which changed the link probes for bugs [895](bug-895-upgraded-zone-is-not-flagged.md) and [896](bug-896-one-daemon-hides-a-zone-mtu-fault.md).
The earlier detector fails that seed too.

The second sweep, of zone cuts with monitors, [still fails 3 of 11,200 seeds](bug-820-cut-daemon-without-monitor-is-flagged.md#what-is-left).

Each earlier fix had restarted the sweep. Only 1 seed in 32 draws more than 20 hosts. A seed took 0.66 s of CPU time, and 0.34 s after daad8553 in a build with profile-guided optimization. The machine was saturated, and the sweep had idle priority.

| Detector | First seed | Most hosts | Seeds | Failures |
| --- | --- | --- | --- | --- |
| da47d6c8 | 100000 | 100 | 10,800 | 105273, 107111 and 110293 ([820](bug-820-cut-daemon-without-monitor-is-flagged.md)), 108798 ([821](bug-821-new-leader-ends-zone-flags.md)) |
| The first attempt at 821 | 200000 | 100 | 5,700 | 200224 and 200680 (that attempt), 203842 ([850](bug-850-stall-ends-and-returns.md)) |
| The second one | 300000 | 100 | 3,200 | None |
| 2e983c41 | 400000 | 100 | 16,500 | 410595 ([823](bug-823-rest-of-a-cut-off-group-is-a-witness.md)), 413780 ([833](bug-833-zone-and-hosts-both-blamed.md)) |
| 5a40c07d | 500000 | 100 | 9,000 | None |
| | 600000 | 24 | 9,800 | 600478 (821), 603331 (the first attempt at 823) |
| 5bfa8527 | 700000 | 100 | 9,500 | 701469 ([848](bug-848-zone-yields-to-an-isolated-one.md)), 701564 ([750](bug-750-zone-flag-ends-during-a-wide-cut.md)) |
| | 800000 | 24 | 7,700 | 807752 (850), in an unfinished batch |
| ec109455 | 900000 | 100 | 9,000 | 906186 (833) |
| b989a699 | 1000000 | 100 | 9,600 | None |
| Link probes for the flags alone | 2100000 | 24 | 4,200 | 2102261 (833) |
| For both detectors, without third zones | 3000000 | 100 | 8,500 | 3000113 and 3009503 (833) |
| 1fd0b678 | 3100000 | 100 | 100,000 | None |
| a46c1e26 | 3200000 | 100 | 100,000 | 3248251 (906) |

The counts are of finished batches of 100 seeds. The binaries were built before each rebase, so they lack the other changes of those commits' parents.

The sweep of zone cuts with monitors ran 10,300 seeds over those versions, 1,700 of them on b989a699. Seeds 700724 and 1000528 failed (820).
The random faults passed 10,000 new seeds on each of 5bfa8527 and b989a699, from 9100000 and 9200000.
On the detector of 1fd0b678, 1 of 10,000 from 9300000 failed, as it does on da8f3a00. In seed 9305596 a witness paused right after its report, between two samples of the checker, which then called a true flag false.
The checker now also samples a daemon at its pause or kill. 10,000 further seeds, from 9400000, then passed.

**The bound of 150 ms in `silent` was not measured again.** With 60 daemons on three shared cores, da47d6c8 needed 0.16 to 1.3 s and b989a699 0.26 to 0.93 s, which shows only the machine's load.
Those runs, and one each of `zone-link` and `power-loss-leader`, had no false verdict with either version.

The fixes of bugs 833 and 850 and of the rare cases of 820 add no wait before a flag. In 300 seeds of each sweep, the last flag and the last mark-down came within 40 ms of those of da8f3a00, and under 3 ms later on average.
One seed lost its flags, and none a mark-down. `silent` with 60 daemons on four shared cores was again dominated by the machine's load. Its two faults were flagged after these times, in three alternating runs without a false verdict:

| Seed | da8f3a00, ms | With those fixes, ms |
| --- | --- | --- |
| 47001 | 163, 163 | 181, 186 |
| 47002 | 583, 1,057 | 352, 543 |
| 47003 | 296, 294 | 161, 168 |

## Costs

- A daemon that has cut paths and then fails is flagged after about 1 s, not 150 ms. That was 2.5 s until bug 820.
- A link of which some paths work is no cut. The locator's rules for hosts apply to it.
- If sessions are idle and some of a host's paths work, its mark-down waits until a third of them have timed out, which takes up to 26 s. It is `stalled` before that.
- Paths that carry only small messages count as good in an MTU fault. A host with many of those, and one path that carries large ones, stays `stalled` (2 of 2 runs of 40 s), where 0.5.0 marked it down after 9.3 s. That is [bug 822](bug-822-mtu-fault-with-one-good-path.md).
  In an MTU fault between zones, one such session prevents the flag: down after 13 s, against a flag after 2 s that flapped (one run each).
- A daemon of release 0.5.0 counts its peers' hosts only up to 2, so bug 666 can affect it until its upgrade.
