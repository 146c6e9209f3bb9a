# Review of the changed checks: from c6e951c0 to release 0.5.0

This is a model's review, by reading unless a run is stated. It continues [the earlier one](changed-checks-0.5.0.md). That model wrote none of the changes in the first three sections.

## Checks that had become weaker

| Change | What it hid | Outcome |
| --- | --- | --- |
| The test of a link that carries part of its load ran without admission | A regression. With default settings, that daemon stayed `up` and the cluster healthy for 36 s (run) | An expected failure and a known issue. The same test passes without admission, 3 of 3 times |
| `IoThreadTest` ran without admission | Nothing | It runs with and without. Without, no send may be refused. With, each accepted message must arrive once and in order |
| The sync test of every key family ignored `quota` | Nothing | It now also requires `quota` and `large_value`. `SyncedMonitorKnowsTheLease` covers `lease` |
| Staging had one mutation | Two rules had no check: that a follower appends no incomplete entry, and that nothing is staged before the feature version allows it | Nine more mutations. Seven were detected at once, and those two by a new test and a new check (run) |

Staging on a slow link still has only simulated tests.

## Up to ea9e486b

| Change | Verdict |
| --- | --- |
| Three tests left `test_examples.py` | As strict: they moved to `test_object_store.py` with the same assertions |
| The session simulator's `process.cc` | Stricter: probes, placed fragments and fences are new checks. A dial's delay may be 4.25 s instead of 2 s, but only for an idle session that has never connected, as intended |
| The session and cluster simulators' `mutations.toml` | As strict. Seven entries follow changed code, and one names a scripted test instead of the seeds. None was deleted |
| `world_flags.cc` accepts a waiting dial as evidence for a flag | Wider than the product's rule, because it requires no minimum wait. The other invariant, that a flagged daemon does not answer the leader, is unchanged |
| clang-tidy omits `DeprecatedOrUnsafeBufferHandling` | Acceptable. It applies only to C, and no C file calls `sprintf`, `scanf`, `strcpy` or `strcat` |
| The load generator drops operations for an overloaded session | It cannot improve a percentile: a dropped operation is recorded above every real latency, and failover streams drop nothing. It does not count as a `slow_operation`, so read `refused` beside that count. `admitted_p99_ms` omits it |
| A write that is given up instead of failing over counts as refused | Stricter |
| The generator's batch grows while it falls behind | Stricter: it offers more of the workload's rate |

## After ea9e486b

| Change | Verdict |
| --- | --- |
| The cluster simulator measures a message's wait as elapsed time | Correct. The old sum included delays that had not passed, which a separate diagnosis of seeds 72114 and 73766 also found |
| The cluster simulator records an answer at the end of a mute listener's fault | Correct: the check samples every 100 ms, and missed that gap. It has no scripted test |
| `AdmissionLetsSessionsReconnectWithin10Seconds` runs four seeds, and lets 4 of their 92 sessions be disconnected before the cut | **Weaker in that part.** It required none, on one seed. By its author's figures that held on 6 of 8 seeds before the change of admission, and 13 of 16 after it, so no regression shows. Sessions do still drop on a link with three times its load. The 10 s are checked more |
| The session simulator samples a memory shortage at each read of the clock | Correct: it only sees shortages that the library saw |
| It accepts an eviction 800 ms after a worker's wait, not 750 | Weaker by 50 ms. The library evicts after 750 ms, at its next tick, so the old bound left no time for that |
| Five expected failures of isolation are named `*LimitTest` | The same bodies, and they still fail. Their rows moved from the known issues to the limits of isolation, and have since moved back, where those of many readers and of a deferred backlog lost their measured waits of 2 to 30 s |
| `StartupPacerTest` needs a wait for a CPU of 4 ms instead of 1 ms | It follows the intended change of the pacer's factor. The bounds are the same |
| The damage simulator lets an archive stay if its last entry never committed | Weaker on disk space, to keep a write that a rollback may have lost |
| The expected failures of a kept first disk and of a silent replacement | Replaced by tests of their fixes |
| The first waits of a sudden overload (2.5 s instead of 3 s), the quota of watches (no request, two failovers), the fenced session's error code | Stricter |
| `ClientIdTest`, and the wait for the feature version in `test_disk_faults.py` | They follow intended changes, with the same assertions |

## Changes of this review

The sweep of `monitor_simulator --subject damage` failed for 10 of 20,000 seeds. Each was the simulator's error.

| Seeds | Cause | Change |
| --- | --- | --- |
| 5006849, 5008579, 5011504, 5014638, 5017740, 5019323: `last_copy` | The damage destroyed every committed copy of a write. An old leader still held an earlier attempt that never committed, and rightly discarded it. Two traces were read | Only a committed entry counts as a surviving copy. The new mutation `archive_is_deleted_before_it_is_superseded` still fails `last_copy`, at seed 10 |
| 5000264, 5002775, 5015292: the forced recovery did not end | Two of three monitors stopped with a conflict, and the simulated operator wiped both. Empty disks count toward no quorum | The operator repeats the recovery, once, and only after wiping half of the monitors or more |
| 5008408: `unrepaired_disk` | The damaged record had an empty value, which the simulator took for no damage | The value is optional |

`crossed_history` now accepts a new history from a sync, but only if the monitor recovers in the same step. That is the fix of [bug 566](bug-566-sync-enters-a-later-history.md), and both of its seeds fail without it.

After [bug 565](bug-565-free-memory-that-malloc-keeps.md), the receiver of `MessageSurvivesTheReceiversMemoryLimit` found memory in its thread's arena. The test now has one arena, and the same assertions.
