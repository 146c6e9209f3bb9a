# Bugs in the consensus core and its simulator

| Bug | Found by | Fix |
| --- | --- | --- |
| With writes slower than `election_timeout`, no election ended: a vote takes two synced writes, and the candidate timed out first. With writes of up to 8 s, no leader in 90 s. | Reading the timers, then reproduced by `RestartScenarioTest.ElectsALeaderWhenEachWriteTakesLongerThanTheElectionTimeout`. The random runs missed it, because their disks are fast again before liveness is checked. | Without a leader, the timer waits for the outstanding write and then for 4 times its duration |
| A leader whose disk hung kept leading, because `confirm` needs no write, while it could apply nothing. | The same reading | `disk_stall_timeout`; `ElectionTest.LeaderStepsDownWhenItsDiskStalls` |
| Simulator: an operation scheduled by the last fault phase started after the wait for responses, and the history check read its missing response. | Seeds 1226 and 1230 of the first `node` sweep | Scheduled operations are dropped once faults end |

The random runs have found no safety violation in the production code. `monitor-mutations.md` shows that they find
one when a rule is removed.

## Fixed: an empty monitor relays the generations of a separate cluster

`monitor_simulator --first-seed 137456 --seed-count 1 --trace` at `ce9c69e` reports `no_progress`, the only violation in 1,000,000 seeds.
The cause, from the trace and the code:

1. A separately formed cluster runs under the name of monitor 1, while monitor 0 starts on an empty disk.
2. Monitor 0 stores no member list, so its `origin` is 0 and `handle_message` merges that cluster's registrations.
3. Its probes carry them to the real monitor 1, which sees a higher confirmed generation of its name and is fenced.
4. After a restart, monitor 1 is unproven. With monitor 0 empty and monitor 4 down, restart rule 4 cannot be met.

The run violated no safety property. [History identity](history-identity.md#seed-137456) has the fix.

## `no_progress` after a forced recovery

Five of 90,000 `node` and 250,000 `core` seeds of release 0.4.0 reported `no_progress`. A model traced each. Two were errors of the simulator.

| Seeds | Trace | Fix |
| --- | --- | --- |
| `node` 44085, `core` 70784 and 176033 | A monitor with a more recent log returns before the first election, and wins it. Two monitors that had adopted the less recent log stop. The simulated operator wipes both, which leaves a majority of empty disks | None: this is the open part of [bug 182](bug-182-new-leader-exempts-replaced-data.md). A second recovery by the simulated operator made them pass, and was removed after a reviewer, a model, judged that it hid the bug |
| `core` 202707 | A follower with a less recent log keeps running through a recovery without loss, and stops at the first append. The operator wiped such monitors only after recoveries with loss | It wipes them after both kinds |
| `node` 63546 | A second recovery gives up the first one's committed fork. The checker kept that fork, so the clients' versions were 2^40 too high, and their watches got `INVALID_ARGUMENT` | The checker drops the forks that are given up |

The stops are those of [bug 10](bug-010-returning-monitor-discards-lost-write.md): each monitor had data that the kept log would replace by uncommitted entries. None of that data was confirmed in these runs,
but in `LessRecentLogKeepsAWriteThatALostLeaderConfirmed` such data was, and a monitor cannot tell the two apart. `false_conflict` still judges every stop, and the deadline of `no_progress` is unchanged.

Two `MonitorRegressionTest`s run the last two seeds, and failed before. `MonitorSeedKnownIssueTest` expects the first three to fail.

Release 0.5.0 changed the schedules of the pinned seeds, so `MonitorRegressionTest` was [replaced](changed-checks-0.5.0.md#the-monitor-simulator).
