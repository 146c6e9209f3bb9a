# Bug 820: a daemon that lost some paths and its monitor was flagged

**Found by** `TopologySweepTest`: seed 60675 with up to 24 hosts, and 105273, 107111 and 110293 with up to 100. The lead of [bug 786](bug-786-restarted-daemon-of-a-cut-zone-stays-up.md) is the same bug.

**Symptom.** A daemon that still served most of its peers was flagged for up to 5 s. One fault sufficed: a cut between two zones that each have a monitor flagged daemons of the larger zone.
That failed 86 of the first 600 seeds of the new sweep `ZoneCutThatIncludesMonitorsHasMinimalAndStableVerdicts`. The counts in this file are of the simulator.

**Cause.** The witnesses were across the cut, and the daemon could not answer the leader while it changed its monitor. The leader had no evidence in a daemon's favor but its own answer.
An earlier rule gave 2.5 s to a daemon that was already `stalled`, which a new cut is not.

**Fix.** That rule is gone. Where a cut fits the evidence, the leader has other daemons probe the suspect's address, and their success counts as its answer (`indirect_probes.cc`).
`ProbeReport` has a field for that. Release 0.5.0 ignores it and never sends it, so a mixed cluster has fewer such answers.
On real processes, a tester saw no flag in 35 faults of the monitors and none of a larger zone in 10 cuts. With daemons of 0.5.0 it was 1 of 35, against 0 of 35 before this fix and 1 of 20 on 0.5.0.

| Option | Result |
| --- | --- |
| Give 2.5 s to a daemon whose reports are old | Rejected on paper. In a zone cut, the reports and the loss of the monitor begin together |
| Ignore the silence of a daemon whose monitor is silent | Rejected on paper. In seed 10 that monitor was the leader, and only the path to it was cut |
| Indirect probes before every flag | Rejected on paper. It adds 100 ms to each failover, which has 150 ms |
| Indirect probes where a cut fits | 6 of 600 seeds failed |
| The same, with a check that excuses a hidden daemon | 2 of 2,000 failed. The leader had skipped the probers that were reported themselves |
| The same, but it prefers the probers that it has heard last | Chosen. [The sweeps](stable-verdicts.md#the-sweeps-of-100000-seeds) have its results |

A daemon is *hidden* if neither it nor any daemon that it reaches on another host has a working monitor. The leader then gets the same messages as after the loss of its power or its interface. Only the new sweep excuses that flag.

**Tests.** `LossOfItsMonitorFlagsNoDaemonWithTwoNewlyCutPaths` and `ChangeOfTheLeaderFlagsNoDaemonWhoseCutPathsCauseNoStall` were expected failures. `CutThatIncludesTheMonitorsFlagsNoDaemonOfTheLargerZone` and the sweep are new.

**Cost.** A flag comes 100 ms later if the leader has just changed, if all witnesses are in one other zone or rack, or if the daemon was reported in the last second.
Each such suspect gets up to nine connects, and again each second while it has no monitor. A stalled daemon that fails is now flagged after about 1 s, not 3 s.

**Limit.** A cut whose witnesses share no zone or rack label, and that takes the daemon's monitor in the same moment, still gets the fast flag.
`DetectorKnownIssueTest.SimultaneousLossOfItsMonitorAndOfUnlabelledPathsFlagsNoDaemon` shows that.

## Three rare cases

The sweep failed 2 of 10,300 seeds, and then 1 of 9,000 new ones. Each is now a test in `ConstantCutTest`.

| Seed | Cause | Fix |
| --- | --- | --- |
| 700724 | Two probers were chosen in a cut-off zone of six, before any of its daemons had been heard again | Up to eight in the rack and in the zone, until two have been heard during the inquiry |
| 1000528 | The daemon had found another monitor, but the leader repeats its query only once a second | The query is repeated with the indirect probes |
| 2006675 | The only daemons that reached it and had a monitor were still flagged themselves | A flagged daemon that has returned can probe |

None of these adds a wait. A suspect gets up to 21 connects, not nine.

A wrong guess about seed 1000528 was that the limit on flags had withheld old evidence. Collecting such evidence again was built, changed none of the three results, and was removed.
Taking a status as an answer was rejected on paper: a follower passes one on up to 250 ms late, which would delay failovers.

## What is left

On 1fd0b678, 2 of 10,000 new seeds of that sweep fail, from 4000000. Both fail before these fixes too, and flag a healthy daemon for under 0.5 s. Each is an expected failure in `ConstantCutKnownIssueTest`.
They were found after the sweep of 100,000 seeds had begun, which a change of the detector would have restarted.

| Seed | Symptom | Left to try |
| --- | --- | --- |
| 4008109 | With two hosts, a daemon is flagged 2.9 s into its inquiry, just after it has found a monitor | The removed attempt above passes this seed: if the limit has withheld a flag for 200 ms, repeat the query and the indirect probes |
| 4009419 | A rack spans both zones. Its one healthy daemon has lost its monitor, and is flagged with the other two | Indirect probes of each daemon that is flagged only with its host or rack. Not attempted |

On a46c1e26, 1 of 1,200 further seeds with up to 24 hosts failed, as it does on da8f3a00. In seed 4100761, an idle daemon of the cut-off zone with very few peers is flagged 1.6 s after the cut. It is an expected failure too, and was not diagnosed.

Release 0.6.0 changed the simulator's schedule, and seed 4008109 passes since 02e543e6 without a fix for it. Seed 4021989 took its role as an expected failure. It passes on release 0.5.1, and was not diagnosed.
