# Tests of the open bugs of admission and tenants

Testers of 0.5.0, all models, found these on real processes. Each now has a scenario in the session simulator's load cluster, which runs as an expected failure and, without its trigger, as an ordinary test. Bugs 690 to 695 have since been [fixed](queue-report.md), as have [700](bug-700-waiting-messages-escape-limits.md) and [701](bug-701-share-follows-sessions.md), and their tests are ordinary ones.

| Bug | Expected failure | With the trigger | Control |
| --- | --- | --- | --- |
| 690 | `BackfillFromTheTargetRefusesNoCall` | Refusals | None |
| 691 | `StallOfAWorkerRefusesNoCall` | Refusals | None |
| 692 | `OverloadByHundredsOfTenantsKeepsWaitsShort` | p99 3,870 ms | 191 ms |
| 693 | `SendWaitLoopKeepsWaitsShort` | p99 9,924 ms | 180 ms |
| 694 | `WaitingSenderContinuesBesideAFloodOfItsChannel` | One message in 3 s | At least one a second |
| 695 | `IsOverloadedKeepsWaitsShortWithSmallMemoryLimits` | p99 3,915 ms | 198 ms |
| 700 | `MaxRequestBytesBoundsManySessions` | 2,056 KiB, with a limit of 256 | 514 KiB |
| 700 | `SuspendedTenantsLeaveMemoryForAnother` | No reply | A reply |
| 701 | `TenantsShareAHandlerEquallyWhateverTheirSessionCounts` | 3% | 50% |
| 701 | `TenantWithOneSessionGetsItsWeight` | 6% | 50% |

Four scenarios differ from the testers' scripts:

- **691** runs at 0.8 times the capacity. At the script's third, only 22 of 60 simulated stalls caused a refusal, and at 0.8 all 60 did.
- **692** has 300 tenants, because the simulated loop visits every session in each round.
- **694** requires a message in each second, on average over 4 s. The simulated waiter usually wins the one overdue message in 3 s, which the real one loses, so the script's 5 s would pass with most seeds.
- **701's** control for the weight has 32 sessions. With the script's 8, the simulated tenant gets 28%.
