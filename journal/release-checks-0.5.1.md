# Checks of release 0.5.1

The candidate was 7605b45e. Two small fixes followed it, in Python's holds ([903](bug-903-python-servers-hold-replies.md)) and in a client's close ([905](bug-905-close-counts-a-silence-again.md)).
**The machine was not idle.** Most checks shared its 32 cores with a full CI run.

| Check | Commit | Result |
| --- | --- | --- |
| `.ci/run`, from a fresh clone | 7605b45e | Passed |
| The same | f3cd7be8 | **One test failed** under ASan. All other tests and the linters passed |
| The release suite on 2 cores, in 12 parts with 2 cores each | 01309932 | None of 3,917 tests failed |
| The recorded check, by a model that wrote no code | 7605b45e | 43 of 47 runs passed. 18 million assertions, 59,914 confirmed writes and 1.4 million deliveries. None was lost, repeated or reordered |
| `make audit`, seed 1 | 7605b45e | 28 of 29 scenarios passed |
| The lock-cycle soak, 30 minutes at its full rate | 7605b45e | No violation in 367 million messages, and 510 of 91 million operations refused. **Its check of memory growth failed** |
| `make power-loss` | da8f3a00 | All 27 passed. The checkpoint's verification changed afterwards |
| 117 outside scripts of bugs 600 to 701 | 7605b45e | 113 passed |
| 151 outside scripts of earlier bugs | da8f3a00 | 144 passed, and three more as ports on 01309932 |
| An upgrade of a running 0.5.0 cluster, and the disks and backups of all five releases | ff197b1d | Passed |
| `make demo` and `make package`, from a fresh clone | 9455a89a | Passed. The unpacked package and a local git URL each ran replicated writes outside the checkout |
| Monitor simulator, from seed 11,000,000 | 60b595ab | `core`: 20,000 passed. `damage`: 4,000. `advice`: 3,000. `fence`: 2,000. `node`: 1 of 4,000 failed |
| Topology sweep | a46c1e26 | 1 of 100,000 seeds failed |

The session simulator's sweeps ran only with the fixes of admission: 50,000 and 30,000 seeds passed.

## Every failing run

| Run | Result | Cause and outcome |
| --- | --- | --- |
| `.ci/run` on f3cd7be8 | A loop's share was off by one message of 400 | [An intermittent test](intermittent-tests.md), open |
| Record `overload` | A daemon's median wait was 0.6 s | [Bug 904](bug-904-daemon-waits-beside-tenants.md), open |
| Record 544683 | A forced recovery changed the epoch of a listed event | The rest of [bug 824](bug-824-recovery-renumbers-confirmed-map-value.md), and now a known issue |
| Record `stalls` and `disk_copies` | Late deliveries, and a monitor that did not start | Errors of the harness. The second ended before it read its writes back |
| Audit `storm` | Six gaps of over 1 s in deliveries | Its daemons had no CPU for up to 0.44 s. It passed on ten cores of its own |
| Script 651 | `seqlink lock --wait` ended 3.1 s late | Bug 905, fixed |
| Script 657 | It expects what the headers had wrongly described | Intended |
| Script 687 | It needs 8 CPUs, and had 4 | It passed with 8 |
| Script 695 | The p99 was 8.3 s, and the limit is 2 s | It shared its cores with the suite, and then passed with 1.0 s on cores of its own. It also failed 2 of 8 earlier runs under load |
| Scripts 008, 093 and 195 | Their setups no longer apply | The ports pass, and nobody else has checked them. 008 passes `--uncommitted include`. 093 writes until the log is trimmed. 195 damages the checkpoint's copy too |
| Script 077 | 74 resident bytes for each ended client, and the limit is 60 | [As in 0.5.0](release-checks-0.5.0.md) |
| Script 081 | A congested link evicted 27 sessions | A known issue |
| Scripts 188 and 200 | They found no guest kernel, and could not start `vde_switch` | Not run |
| `node` seed 11003529 | A recovery needed a second command | The source started its history only after a stalled sync's timeout, 3.9 s after the command. The checker allows 4 s for the election too. No write was lost. Not fixed, and no test |
| Topology seed 3248251 | A majority was unavailable | [Bug 906](bug-906-cut-makes-a-majority-unavailable.md), open |
| The first soak | 11 million operations were refused in 18 minutes | It shared its cores with the CI run, and was stopped |
| The second soak | Two of five daemons had a heap trend of 540 and 560 KiB, and the limit is 512 | Their medians in the first and last quarter differ by 17 and 71 KiB, and were lower in between, so the machine's changing load may be the cause. Not diagnosed, and not repeated |

The record did not check B13, M12 or M17, and had under ten samples of 15 other promises. [The testers' page](testers-0.5.1.md#the-last-testers) lists its other gaps.
