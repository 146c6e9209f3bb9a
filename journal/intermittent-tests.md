# Tests that fail now and then

Two runs of `.ci/run` failed on commits whose tests had passed before. The second failed in three stages, and the kept end of its log named one test.

## Method

The first guess was starvation by the builds that run beside the tests. A full run on a machine with a load average of several hundred refuted it: only one test failed, and not for lack of CPU time.
So the real-process tests ran repeatedly, in random order, with three to six tests for each core. Reading the tests for sleeps and upper bounds found nothing; every cause below came from a failure.

| Test | Failures | Cause |
| --- | --- | --- |
| `check_link_that_carries_part_of_its_load` | 2 of 10 | One flow could take all of the shared link. Since admission, a steadily slow flow also has no backlog. Each peer now has its own limit, and admission is off. 20 of 20 passed |
| `test_interrupted_call_through_a_partial_skips_no_message` | 2 of 5 | [Bug 480](bug-480-dispatch-reports-wait-for-a-tick.md) |
| `test_clients_that_do_not_read_raise_nothing_in_the_server` | 1 of 5 | [Bug 481](bug-481-reply-to-a-client-that-is-already-stuck.md) |
| `FlippedBitInLogSetsDiskAsideAndMonitorRejoins` | 2 of 7 | It stopped the monitor before the archive's deletion, which follows convergence |
| `test_receiver_returns_the_memory_of_a_drained_backlog` | 1 of 5 | The expected failure passed: its senders stopped at their first timeout. They now send a fixed count |
| `check_pause_sets_and_clears_is_unresponsive` | 1 of 2 under `tsan` | A slow command extended the pause, after which an outdated address probe made the daemon `stalled`. Both are fixed |
| `ResetNoticeReturnsEachUnconfirmedMessageWithItsState` | 1 of 2 under `tsan` | By reading: the nodes could answer the cut of one relay with a handshake through the other |
| `BurstsOfApplicationThreadsArriveWhileAHandlerBlocksTheLoop` | Once under `tsan` | Admission refused sends that do not wait. A build with a thousandth of the target delay showed one more such test, in the same fixture, which now has admission off |

`ClientStillReachesTheLeaderAfterConcurrentLargeWrites` exceeded its 60 s once, under `tsan` with half a core for its four processes. It usually takes 8 s, and is unchanged.

## Checks that could not fail

- The cluster simulator checked an update's gap when the daemon applied it, and daemons now ignore such an update. It checks each delivery instead, and two new mutations confirm that.
- Of 21 earlier mutations that were run, `one_of_several_cut_zones_yields` survived. `NoZoneYieldsIfTwoSeparateLinksFail` detects it.

## `ShardTest.OwnerWritesTheSendsOfABatchedRoundAtOnce`

It failed once under AddressSanitizer, and then in 5 of 2,400 runs under load, against none of 1,200 on 0.5.0. `strace` showed the extra write on `seqlink-peers`.
That thread stores a new peer's incarnation and then updates the link, which also writes the sends that another shard has queued. That is harmless, but the test counts writes.
It now waits until that thread has ended, and its assertions are the same. It then passed 1,791 of 1,791 runs under load. [A review](changed-checks-0.5.1.md) found it as strict.

## `MultiHostTest.HostsDeriveTheSameFaultsAndTheirHistoriesMerge` (not confirmed)

It failed once under AddressSanitizer, in the fourth run of that suite with the new handshake: two of three monitors reported a leak of 121 bytes at their exit. The test deletes their logs, so the stack is unknown.
80 repeats under load, with `ASAN_OPTIONS=log_path=...`, all passed.
The first guess was a P-256 private key in SEC 1 form, which has 121 bytes. But that would leak in every run.

A string that grows one character at a time to between 61 and 120 also takes 121 bytes, and a log line is built so. The detached log thread kept its last line while it waited for the next.
That is the only memory that a thread owns alone at the exit, so a leak checker that misses the thread reports just that. The thread now frees the line before it counts as written.
**This is not confirmed:** 462 stops of three unchanged monitors under load reported no leak, and neither did 3,600 runs of a small imitation. The test is unchanged.

## `test_withdrawal_precedes_the_backlog_of_requests`

It failed once in CI. `cancel_call` returns before the loop has queued the result, and the test did not wait for that. It now waits for a later message of the same session, which the loop dispatches after the result.
The result must then precede two events instead of one. The cause comes from reading.

## `WatchTest.ContinuesFromAFollowerIfTheLogOfTheLeaderStartsLater`

It failed once under load. It kills leaders until a chosen monitor leads, and each election adds 1,024 entries that count as 256 bytes each. After four elections, the followers had rightly trimmed the change
from their log of 1 MiB. The log now has 8 MiB, and the assertions are the same.

## `MonitorServiceTest.ReadsStatusesOfADaemonThatReadsNothing`

It failed in a full run, and in 1 of 64 repeats. It sent its boot request once, and a new leader ignores statuses until it serves the map. It now waits for that, and repeats the request as a daemon does.
Each request still follows all the other statuses. 320 of 320 repeats under load passed. The cause comes from reading. [A review](changed-checks-0.5.1.md) found it as strict.

## `BenchTest.ClientWriteFailsOverFromAPausedReplicaAndIsUnhealthyWhileItWaits` (needs CPU time)

It had a refused write once, under `tsan` on a machine with a load average of over 100. 24 repeats under load passed.

Its workload shows the same symptom when the daemons, which run at nice 15, get too little CPU time. With four to six copies and six to eight busy loops on two cores, 18 of 19 runs refused writes of the
failover stream. So did 8 of 8 runs of release 0.5.0. With three copies and four loops, none of 3 did. A build that logged each refusal's cause gave one cause for all 1,219:
`send` refused the write, mostly for a healthy peer, and the load generator refuses a `client_write` that has waited for 0.5 s. None was a failed failover, an exhausted retry budget or a full queue.

Both rules are documented, and those daemons were overloaded: their verdicts took 1.3 to 5.5 s. The test bounds a latency, so it needs CPU time, and is unchanged.
The log of the original failure is gone, so that it had this cause is an inference.

## `ClusterMemberTest.ClosedMonitorConnectionCausesAnUrgentStatus`

It failed once under `tsan`, and its log shows the daemon dialing the monitors of its file instead of the test's mock. The first reload, after 1 s, applies the file's list even if the file is unchanged.
So the test passed only if it ended before that. That was [bug 866](bug-866-reload-replaces-values-of-the-program.md), and the test has its original form again.

## `TimeSliceTest.BusySessionsShareALoopByChannelWeight`

It failed once under ASan in a full run of f3cd7be8, with 319 deliveries of the heavier channel instead of 320. With 64 copies on eight cores, 12 of 600 runs gave the same count.

**Cause,** by reading. `RunClock` gets the time, and then reads the thread's wait for a CPU. A preemption between the two is subtracted from the step before it, so a handler that has used its slice can count as shorter, and its link gets one more message.

That was [bug 928](bug-928-run-clock-race.md). The class is deleted, and the test is unchanged.
