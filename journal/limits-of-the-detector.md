# Which limits of the failure detector can be removed

Release 0.3.0 narrowed several promises of `docs/concepts/failure-detection.md`. A model decided each one again. A leader sees only messages, so a limit must stay if two
runs give it the same messages and require different verdicts.

## Removed

| Limit | Change | Test |
| --- | --- | --- |
| A crash behind a proxy, or without peers, took 8 s | [Bug 86](bug-086-late-crash-detection.md) | `CrashBehindAPortProxyOrWithoutPeersIsDetectedWithinASecond` |
| A witness whose refusal preceded the close by over 150 ms missed the 1 s | The leader's crash query does not depend on the witness's timer. It also serves for witnesses of release 0.2.0, if other daemons run 0.4.0 | `CrashWhoseRefusalPrecedesItsCloseIsDetectedWithinASecondOfThatClose` |
| Rejected dials of two hosts and a closed monitor connection made a running daemon a `crash` | One answer to the crash query refutes them | `OneAnswerRefutesTheRefusalsAfterAClosedMonitorConnection` |
| A paused majority without peers was down after 300 s | A neighbor's query that the daemon's kernel has received excludes a partition. A daemon is probed once a predecessor in the ring is down, so 5 of 8 take up to 20 s | `PausedMajorityWithoutPeersGoesDownAndOneThatIsCutOffDoesNot` |
| Listeners that never answer took 20 s, or stayed hidden, under any shortage of CPU | Only a shortage that delays the statuses is an excuse | `ListenersThatNeverAnswerShowInTimeUnderACpuShortage` |
| A change of leader "restarts" the 10 s | The peers keep their evidence, so a new leader needs 4 s. This needed only a test | `ChangeOfLeaderDelaysAMarkDownOnlyByTheStatusTimeout` |
| A lost mark-down could be repeated at any age | [Bug 138](bug-138-repeated-stale-verdict.md) | `LostMarkDownIsRepeatedOnlyWhileItsEvidenceLasts` |

## No fix is possible

| Limit | The run with the same messages, and what it requires |
| --- | --- |
| Hosts A and B fail in the same way toward C, and C is down | C fails toward A and B, and must be down |
| A host that reaches no monitor, and that no reporting daemon has contact with, is down | It has lost power, and must be down in 10 s. `HostThatNoMonitorOrReporterHearsIsDownAsAfterAPowerLoss` runs both |
| A daemon whose connections all close, and whose peers' dials are all rejected, is a `crash` | It has crashed, and must be down at once. A crash query would cost every crash at least a round trip through the monitors, and its probes would meet the same firewall |
| Two hosts stay `stalled` if a wrong address only times out | The other host's firewall drops the dials, and the daemon must stay up |
| A majority that is cut off or has lost power, and has no peers, is down after 300 s | The leader and a minority are cut off, and the majority must keep its sessions with clients |
| A crash whose close no monitor sees takes up to 10 s, not 1 s | The daemon runs, its monitor has failed, and the witnesses' dials are rejected. It needs 2 s to change its monitor. The rule of release 0.2.0 [marked such daemons down](path-attribution.md#the-oracle) |
| A new leader needs 4 s | The daemon runs, and its status to that leader is still due |
| A daemon among starved ones is down after 60 s | It waits for a CPU, and must stay up. Without the rule, a cold start of release 0.2.0 had up to 675 false mark-downs |
| A port that has never worked is not noticed, unless its probers reach another one in that network | The daemons have no route to that network, which only clients use, and must stay healthy |
| With only witnesses of release 0.2.0, a cut is `stalled`, and a crash can take 2 s. A daemon of that release behind a proxy took 6.9 s | Those programs send no good paths, repeat a refusal only each second, and answer no name query |

## An attempt has failed

Among starved daemons, listeners that never answer show after about 20 s, and only to peers. Two attempts to shorten that [kept cold starts from ending](path-attribution.md#the-oracle):
4 of 9 did not end in 140 s, against 1 of 9. They were not repeated.

## The simulator's oracle

| Check | Before | Now |
| --- | --- | --- |
| A daemon that is hidden from the monitors | Hidden at some time, and unobserved in any one sample of 10 s | Both at once, the second for 0.5 s (`crash`) or 2.5 s. Not while every other host can get its answer |
| Two hosts fail toward a third | Any kinds and directions excused any cause | Both faults must look like that cause, and neither may affect every host. `OnlyHostsOfASmallestExplanationAreDown` compares the verdicts of 400 random fault graphs with an exhaustive search |
| 70 s in place of 10 s | Any two starved daemons, and starvation of any age after a fault of the monitors | Two on its host, or a quarter of the running ones. It ends 75 s after the starvation, plus the time that a fault has delayed the report or paused the leader |
| A repeated proposal | Judged at its first time | Judged at its own time |
| Addresses | One daemon without a route to that network ended the check | It applies if any neighbor has had an answer from there |

The first 24,000 further seeds with these checks had two failures:

| Seed | Cause | Fix |
| --- | --- | --- |
| 116035 | A silent daemon was down as `no_progress`: two witnesses still reported the data that their own MTU fault had blocked, 15 s earlier | That report ends after 10 s of silence (`EarlierMtuFaultOfTheWitnessesIsNotTheCauseOfASilentDaemon`) |
| 100587 | The simulator stepped a clock back to before a boot, whose age then wrapped around. Since [bug 132](bug-132-older-boot-follows-the-commit.md), the leader remembers it | The age is at least 0 (`StepOfTheClockBeforeTheStartMakesNoBootOld`) |

The next 40,000 seeds had none.

## Do the tests detect the loss of each fix?

Each of 47 rules of bugs 32 to 39, 59, 80, 83 to 86, 130, 132 and 138 was removed in turn, and its tests were run. All but the three in `src/session` are entries of
`tests/simulation/cluster/mutations.toml`. 12 older entries were run again. These tests passed without their rule:

| Test | Why | Now |
| --- | --- | --- |
| `ListenersThatNeverAnswerMakeTheClusterUnhealthy` | In a full mesh, some observer's probe starts just after the fault | It also runs with few sessions, and with none |
| `CrashWithOnePeerIsDetectedWithinASecond` | The crash query gives the same verdict | `RefusedDialTest.OnlyPeerConfirmsACrash` |
| `OneWitnessConfirmsACrashWithinASecondOfItsRefusedDial` | The same | Its witness ignores crash queries |
| `OneAnswerRefutesTheRefusalsAfterAClosedMonitorConnection`, for the peers' refusals | Those peers reach nobody, so they are no witnesses anyway | `RefusedDialTest.AnswerToTheCrashQueryRefutesTheRefusals` |
| `WorkerThatNeverConfirmsShowsAlthoughEachFlushTimesOutEarly` | In 60 s, samples see enough of the sessions by chance | `SessionsThatNoSampleSeesMakeAPathSlowOnlyIfTheirConfirmationsWereRequested` |
