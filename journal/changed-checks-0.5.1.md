# Review of the changed checks: from release 0.5.0 to 0.5.1

This is a model's review. That model wrote none of the reviewed changes. It read every hunk of `git diff cbf51342 da8f3a00 -- tests workloads tools/check` that removes a line,
and every addition to an existing test or checker. It did not review the new tests. A verdict comes from reading unless it says "run". The review's own changes have had no second one.

## Checks that had become weaker, and are restored

| Check | What it had lost | Now |
| --- | --- | --- |
| The test of bug 567 | It ran one seed, and **passed without the fix** (run) | `FollowerWatchTest` is scripted, and fails without it (run) |
| `OverloadedLinkKnownIssueTest.SessionsReconnectWithin10Seconds` | The undo of bug 773's fix deleted its assertion that no session is disconnected before the cut. No list named that | One of 23 is (run). `EverySessionStaysConnectedWithoutAdmission` is an expected failure, and the known issue of an overloaded link covers it. Whether 0.5.0 differs on other seeds was not measured |
| `PeersIncarnationIsStoredBefore...`, `DaemonThatLacksTheRemoval...` | They omitted their assertion on a slow machine | They repeat such an attempt until one is checked. Each fails without its fix (run) |
| The five `LazyAckTest`s | All ran without admission | Four pass with it, and use it. The fifth needs a burst that no report acknowledges |
| `FlippedBitInStoreIsNeverServed` | It also destroys the checkpoint, so no test of real processes had one | A second test keeps the checkpoint, and requires every value |
| `test_archive_outlasts_an_undetected_rollback...` | It deletes an archived log, not a store. Since bug 616, a stray store becomes no archive, so the old form fails (run) | That second test requires the deletion of the archived store |
| `BlockedWaiterLeavesASingleRequestToOthers` | A share of the throughput bounds no single wait | Its successor also requires P3's 1 s. The longest gap is 750 ms (run) |
| The test of bug 694 | Its source had become a waiting one | The old load runs beside it, and passes (run) |
| The mutation `each_stuck_client_has_its_own_timeout` | No seed and none of 53 related tests detected it (run) | `BacklogTest.ClientsThatDoNotReadShareOneTimeout` does (run) |

## Checks that stay weaker

| Check | Difference from 0.5.0 | Why it stays |
| --- | --- | --- |
| The session simulator's guaranteed share | It excuses a refusal after a limit of the receiver, if the simulator itself saw a queue there in the last 5 s. That is independent of the product, but it does not require *many* senders, as the manual does | The shares of thousands of sessions are a queue of seconds, so no design keeps both the share and P4's bound in time. Without the excuse, 1 of the first 3,000 seeds fails (run): seed 2725, with four processes and a target delay of 10 ms. A refusal of a tenant below its share is a known issue with a test |
| Its cause of `outcome_unknown` | A running replica's stall of 1.25 s suffices, not 9 s. It also checks the call's age | P3 needs that beside a replica whose workers hang. The changelog lists it as a cost |
| The cluster simulator's evidence for a mark-down | A daemon that only receives from the monitors counts as unheard | The leader gets nothing from it |
| `check_link_that_carries_part_of_its_load` | It has no bound in time | A test of real processes cannot have one. The simulated test has 15 s |

## As strict, or stricter

| Change | Reason |
| --- | --- |
| Three failover tests of `seqlink bench` | 0.5.0 allowed any number of refusals. They now need five retries first. A lower count would depend on the duration of a restart |
| `ForkTest` waits for the write of the peers' incarnations | The header promises that a child holds no socket or lock, and those descriptors are neither |
| `ChildHandlerFollowsOneThatWasRegisteredAfterALogCall` | Its trigger is now the public function. The remaining case has an expected failure |
| The advice after an accepted recovery that cannot end | `monitor recover` now refuses that source, which the test requires. Later damage has an expected failure |
| Three tests of the only monitor's damage have no space for a checkpoint | That is the state of 0.5.0, which had none. `CheckpointTest` has each case with one, also that of bug 841 |
| The audit's `bypass_queue` is deleted | The check no longer reads the start time that it altered. The new check needs no time |
| `RejectedClientKnownIssueTest` has another seed | The old seed is now in an ordinary test |
| `test_known_issue_cpu_shortage.py` has twice the busy loops | It is an expected failure, and its row names no count |
| Six tests moved to `test_release_0_4_0.py` | They are equal, but for one client ID that the command now requires in full |
| The setups of `ShardTest`, `TimeSliceTest`, `ClosedSessionTest`, `ClusterMemberTest`, `MonitorServiceTest`, `WatchTest` and the test of withdrawals | Each waits for, or removes, something that is not its subject. The assertions are the same |
| The load simulator lets a connection close | Only for a client that the scenario has killed or closed |
| The cluster simulator exempts the flags of a cut zone | Only after `cut_host_groups_apart`, which only new tests call |
| `tools/check` | It only gains `check_failover_latency`. No workload has changed |

## The mutations, run again

A checker that has become weaker lets a mutation survive. So the mutations that name no scripted test ran again, on the code between 553ebf3e and af07018a.

| Simulator | Run | Detected by a seed | The others |
| --- | --- | --- | --- |
| Session | All 103 | 99 within 3,000 seeds, and 3 more within CI's 20,000 | A unit test detects `replay_budget_is_polled_once` |
| Monitor | The first 61 of its file | 49 within 600 seeds, and 7 more within CI's 3,200 | `no_run_id_redraw` needs seed 4500, and `uncommitted_log_is_kept` seed 8978, so **CI's seeds miss both**. A scripted test detects each of the other three |
| Cluster | None | | |

Those four mutations now name their tests. The `core` subject finds the rules of confirmation later than [it did at first](monitor-mutations.md): at seeds 1143 to 4500, against 8 to 43.
It was not measured when that changed.

## The changes of the last fixes

The same reviewer read the test changes that followed da8f3a00. Two had become weaker, and their authors corrected them: the test of [bug 283](bug-283-split-vote-beside-a-slow-disk.md) depended on one of its
seeds, and `ctest -R KnownIssue` no longer selected a test of bug 738. The new tests of real processes each passed 18 times or more, with up to 23 test processes on two cores, in the release build.

## The weakened checks and promises of 0.5.0

[The restored checks](restored-checks-0.5.1.md) cover J41 to J48 and the first half of J50, which this review confirmed in the code. The labels are those of the inventory of 0.5.0.

| Item | State |
| --- | --- |
| J49: unscripted tests, and two surviving mutations | Closed above. `message_does_not_start_the_wait` already had a scripted test (run) |
| J50: scripted runs start after the feature entry | The avoided case was bug 283, which is fixed |
| J51: `fleet-10k`, and four outside scripts | **Open.** The fleet needs 1,000 machines. Script 090 has an easier fault, and 052, 093 and 205 check less |
| J52: TSan suppresses races with a RocksDB frame | **Open.** It needs [an instrumented RocksDB](limits-of-the-monitors.md#threadsanitizer-does-not-see-races-through-rocksdb) |
| J53, N8, N9, N12, N13, N17, N21 | Fixed, or a known issue with an expected failure. The one exception, a stuck request behind a backlog, has [a reviewed proof](limits-0.5.0.md) and a test. The load of N21 itself has no test |
| J54, N14, N15 | The lagging monitor is a known issue again. The others have reviewed proofs: [of the monitors](limits-0.5.0.md), and [of `seqlink lock`](lock-command-descendants.md) |
| J55, N16, X6, X8 | The product keeps the earlier promise: a lock's order, the event log's start, and an export that fails. One caller fails over in 0.4 s, not 150 ms |
| J56, N11 | They follow from P4's bound in time, which must refuse while memory is free |
| J57, N7, X1 | A postponed dial fails. An attempt may still take 10 s, which is the brief's bound |
| N10, X2 | The reset by `map_epoch_timeout` is a known issue, and now has a test. `fence_missed` and the eviction from a full group stay: each ends only clients' sessions, with a notice. Neither has a proof |
| N18 | **It stays a documented limit, without a proof.** A watch that lags by 16 MiB of deleted keys gets `not_found`, as it does behind the retained log |
| N19, N20 | Requirements and the scope of a test, which the manual states |
| N22 | A minority can still go back with an empty disk (run). That now has a test, and the changelog says so |
| X3 | The header lacked the exception of an application loop, and now has it |
| X4, X5, X7, X9 to X15 | The statements agree |

## Expected failures that were missing

| Known issue | Test |
| --- | --- |
| The only monitor has no space for a rebuild | `CheckpointTest.KnownIssueChangeThatMeetsDamageWithoutSpace...` |
| Only a third log has the entries for the intact store | `DamagedLogKnownIssueTest`. The intact monitor must be cut off, because after a restart its recovery copies them |
| No monitor has a message's epoch for 4 s | `EpochWaitKnownIssueTest`, with paused monitors |
| A path has become longer during an outage | `ReplayKnownIssueTest`. With 1 s more, the session has 24% of its rate from 5 to 15 s after the outage |
| Leases end during slow reconnects | Two `LeaseTableKnownIssueTest`s |
| Small writes fill a link between monitors | `LargeValueKnownIssueTest.SmallWritesThatFillASlowLinkCauseNoElection`. 100 writes of 1 KiB caused 2 to 4 elections, in 4 of 4 seeds |

The other rows without a test need saturated CPUs, the kernel's TCP, a failed allocation at one moment or a client of 0.5.0, or they occur only in some runs.
No trigger was found for a second process that cannot recover beside a majority.

## Changes after this review

Nobody else has checked these. `test_guides.py` compares the result of `take_over` with `None` (bug 897). The test of bug 883 also times the close (bug 905). The test of bug 901 became an expected failure when its fix was undone.
The reviewer's own changes, and the tests of bugs 895, 896, 899 and 900, have had no second review either.
