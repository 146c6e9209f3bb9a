# Review of the checks that changed since release 0.5.1

A changed test must be as strict as before, unless its mechanism is gone. A model that wrote none of these changes read every removed or changed line of `tests/`, `workloads/` and
`tools/check/` from 3c081f79 to b325397f, and the new tests of real processes. Of deleted files, it read the lists of tests, and the bodies of some. The verdicts are model-labelled.

## Weakened without need

| Change | Verdict | Action |
| --- | --- | --- |
| Cluster simulator: every blocked handler of a random run also counts as hung, which exempts it from the invariants on flags | No random run showed any longer that a blocked handler alone leads to no flag | Only every second daemon hangs. The default seeds pass |
| `certificate_verifier_test.cc` is deleted with its verifier | Which common name counts is still this project's code. Name constraints, path lengths, a missing intermediate and an authority renewed with its key had no test left | Three new tests in `TlsLibsslTest`, which pass |
| The readers and tests of history formats 1 and 2 were deleted | Released formats must stay readable | b325397f restored them, with their assertions |

## Weaker, and left so

| Change | Verdict | Action |
| --- | --- | --- |
| `fuzz_tls_handshake` and `tls_state_machine_test.cc` are deleted | The state machine is libssl's now. But no fuzzer reaches the adapter around it | None |
| `OpenSslAllocationTest` accepts "or an allocation failed" | libssl hides 7 of about 5,000 failed allocations. The text has one source, and the next handshake must still succeed | None |
| Checker: up to 10 s in which a fault's targets catch up belong to that fault | `quiet_p99_ms` and `quiet_refused` cover fewer seconds than in 0.5.1, so the two releases' figures differ in meaning. The fault's own figures include those seconds. No violation depends on it | Compare releases with one checker |
| Checker: a reset notice may omit a message of a stream with calls or replies | Needed, because those are confirmed out of order. The receiver must have it, or it counts as lost. A plain message in such a stream gets the same excuse | None |
| `smoke.toml` has `failover = true` | Its writes are hedged calls now. Plain messages meet each daemon fault only singly, in `DaemonFaultTest` | None |
| `storm-full.toml` and `storm-overlap.toml` set `limit_wakeups = true` | That was the default. Their figures no longer describe the defaults | State it beside the figures |
| `ProbeTest`: three outages raise the timeout, not one | The intended fix of bug 923, whose entry states the cost | None |
| `StartupPacerTest` bounded the time of a start's dials. `HandshakeLimitTest` has no bound under overload. Idle sessions reopen within 400 ms, not over the window | The pacer and the spread are gone. The new limit is on concurrency | None |
| `ConstantCutKnownIssueTest`: seed 4008109 passes, and 4021989 is new | Bug 820 is not fixed. The new seed passes on 0.5.1, whose schedule differs, so it may have another cause | Noted in that bug's entry |
| Pinned seeds of all simulators | New draws and timings shift their schedules, so a regression seed may no longer reach its case. This was not checked for each seed | None |

## As strict, or gone with the mechanism

| Change | Verdict |
| --- | --- |
| Tests of `RunClock`, `SendCoalescer`, held links, the long poll interval and `cpu_shortage_test.cc` | Gone with their code. The one test that still applies moved to `LongHandlerTest` |
| Tests of running programs before 0.5.1: `test_release_0_4_0.py`, support of flags, compact records, address checks | Gone with their code. The disks and backups of every release keep their tests, and 0.5.1 has joined them |
| `subscriptions_test.cc` and `boot_test.cc` | Stricter: pushes at once, and no delay from a clock that is behind |
| The guide's Python take-over | Gone. Both of its races have tests in `TakeOverTest` |
| `BlocklistTest` and its simulation, `failure_detector_test.cc`, `parameters_test.cc`, the C exports, the range of `channel` | As strict or stricter |
| Session simulator: a written message may be `never_sent` after the peer's shutdown | Only if it is undispatched. A later dispatch is still a violation |
| Cluster simulator: refused dials are evidence for a flag | Follows the fix of bug 930 |
| `MessageLostInFlightIsReplayedAtOnce` waits 10 ms, and `FalseDeadlockTest` waits for a message on the link | Both keep their precondition. The assertions are unchanged |
| New seeds for two expected failures of the session simulator | Each still shows its issue, and one has gained a ceiling |
| `SlowLeaderCommitsBeforeItResigns` runs further seeds. Bug 906's seed must pass | Stricter |
| Audit: a full disk may cause a refusal instead of an exit | Only a put during that fault may get `resource_exhausted`. The log is that of one process, so no earlier fault can verify a later one |
| `NodeCluster` reserves no space. `DamagedRecordTest` empties the disk only with one monitor. A tmpfs has 128 MiB. `SyncFaultTest` expects both errors | The conditions are as before: only a sole voter writes checkpoints, and the leftover still fills the tmpfs |
| `ReplacementTest`: a killed successor is impossible | Follows the fix of bug 921, and still covers each state |
| `test_prometheus.py` and `ClusterMetricsTest` exempt one series | `test_network_faults.py` requires it |
| `TlsLibsslTest` refuses P-384, not P-256. Moved tests of the TCP sampler. Mutations that follow renamed code. Waits for a precondition in `ShardTest`, `BlockedLoopTest` and `HostProcessTest` | As strict |

## Races in new tests of real processes

These were found by reading. None was seen to fail, and the runs below came after the changes.

| Test | Race | Action |
| --- | --- | --- |
| Two `CallGroupTest.CancelEnds…` | A cancellation before the call's write reports `never_sent` | They wait until the replicas hold the calls |
| `CallGroupTest.TimeoutEndsTheGroupAndEachCall` | The same, within its 20 ms | Each call must time out, sent or not |
| `DrainTest.EndsAtItsTimeoutAndRejectsCallsBeforeThat` | The mark-down and a rejection had to fit into 4 s | 12 s |
| `test_store_limit_of_one_monitor…` | An election changes the exit status of one `status` | It waits for the status |

Wall-clock bounds remain in `HedgedAndQuorumWritesPassAPausedReplicaWithoutAVerdict` (4 s against a pause of 6 s) and `test_voter_returns_once_the_second_process_is_dead` (24 s against 30 s).
Each is what its test proves. No new check was found that cannot fail.

The new tests of call groups, the drain, hung workers, forwards, take-overs and `seqlink bench` passed 12 to 64 times each in a release build, with 4 to 8 copies on two cores.
Most also passed 4 to 8 times under ThreadSanitizer. Six pytest files of monitors and deployments passed twice in a release build. None was run under AddressSanitizer.
