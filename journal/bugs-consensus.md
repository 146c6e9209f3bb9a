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

## Two conflicts after a forced recovery (open in the simulator)

`node` seed 44085, the only violation in 60,000 seeds of release 0.4.0, and `core` seeds 70784 and 176033, the only ones in 200,000, report `no_progress`. The last was not traced. In the others, two monitors stop for a conflict with a forced recovery's history at the same time.
The simulated operator wipes both, which leaves a majority of empty disks, and does not run `monitor recover` again. The monitors then wait, as the fault budget says. No safety check fails.
Whether both stops were necessary was not analyzed, and the simulator is unchanged.

The final sweep, of 30,000 further `node` and 50,000 `core` seeds, had two more `no_progress`. In `core` seed 202707, a monitor stops for a conflict, and the simulated operator never wipes it.
In `node` seed 63546, a second forced recovery gives up the first one's history. The simulator's model then computes a version about 2^40 above the cluster's, and its watches from that version get `INVALID_ARGUMENT`
without end. That points to the model, but was not confirmed.
