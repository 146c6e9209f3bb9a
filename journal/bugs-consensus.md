# Bugs in the consensus core and its simulator

| Bug | Found by | Fix |
| --- | --- | --- |
| With writes slower than `election_timeout`, no election ended: a vote takes two synced writes, and the candidate timed out first. With writes of up to 8 s, no leader in 90 s. | Reading the timers, then reproduced by `RestartScenarioTest.ElectsALeaderWhenEachWriteTakesLongerThanTheElectionTimeout`. The random runs missed it, because their disks are fast again before liveness is checked. | Without a leader, the timer waits for the outstanding write and then for 4 times its duration |
| A leader whose disk hung kept leading, because `confirm` needs no write, while it could apply nothing. | The same reading | `disk_stall_timeout`; `ElectionTest.LeaderStepsDownWhenItsDiskStalls` |
| Simulator: an operation scheduled by the last fault phase started after the wait for responses, and the history check read its missing response. | Seeds 1226 and 1230 of the first `node` sweep | Scheduled operations are dropped once faults end |

The random runs have found no safety violation in the production code. `monitor-mutations.md` shows that they find
one when a rule is removed.
