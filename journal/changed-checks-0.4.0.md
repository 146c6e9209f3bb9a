# Checks that changed between 0.3.0 and 0.4.0

Two reviewers, both models, compared the checks of the first two sections with those of release 0.3.0. Neither wrote any of these changes. The verdicts come from reading, unless
they name a run. The tests of storage, boot and Python are not covered here.

## Weaker

| Check | What it now accepts | Verdict |
| --- | --- | --- |
| Session simulator, `check_reset_cause`, `session_timeout` | A timeout during a handshake, if the peer lacks a message, its `RESUME` frames have shown no new byte for that time and two handshakes before, and data was written since or no `PONG` came | [Bug 58](bug-058-only-handshakes-pass.md) justifies it. Two earlier forms were wider than the product. The second kept an old `RESUME` position, so that after two idle reconnects any timeout passed. Its author tightened it after the review |
| The same, `peer_retired` | The reset of a session that has not opened | [Bug 83](bug-083-retirement-keeps-unconnected-session.md) justifies it. It accepted any retirement during the session's life. Tightened to the step that learns of it. Since then it also requires that the retired incarnation, or an earlier one, was known |
| `check_idle_state` | Inbox bytes of a dead or reset client's partial message, also borrowed ones | [Bug 57](bug-057-flapping-link.md) justifies it. The total must match exactly. The expected bytes come from the product's account, so an overcharge of that one channel passes |
| `CallWorkload::handle_failure` | `outcome_unknown` for a forwarded call that was sent, if a sender waited for the inbox while the target was stuck | [Bug 65](bug-065-paused-replica-fills-inbox.md) justifies it. Wider than the product: the condition may have held at any earlier time of the call. The wait and the silence are read from the product, so an error in either passes |
| Monitor simulator, `false_conflict` | The stop of a log with uncommitted data beyond what it shares with a later history, whether it is more or less recent than that history's parent | [Bug 10](bug-010-returning-monitor-discards-lost-write.md) justifies it. The checker now tracks which entries have data, and the exemptions for a leader and an abandoned history. It lacks a follower's exemption, which a scenario covers, and takes the fork's commit index from the product |
| Mutation `deposed_leader_answers_watch` | It deleted a guard that now covers every read, so it no longer isolated watches | The wider guard is intended, the wider mutation is not. Tightened: it removes the guard only for watches, and `WatchScenarioTest.LeaderDeposedDuringTheReadRejectsTheWatch` then fails. It now names that test's program, because the `node` seeds detected neither form, in 240 s and 100 s on a loaded machine |
| Cluster simulator, `check_address` | An answer from a neighbor's client address no longer makes a daemon an observer | [Bug 37](bug-037-client-network-for-each-rack.md) justifies it. The new `check_address_without_sessions` applies once any neighbor has shown its route |
| Monitor simulator, `reused_epoch`; two `MapServiceTest`s; mutation `unsettled_boot_is_kept` (deleted) | A kept boot of a doubtful epoch stays up | [Bug 27](bug-027-recovery-renumbers-confirmed-writes.md) requires it. The retirement had excluded a shared incarnation. A random step now makes one unlikely (1 in 65,535), and only a `BootTest` checks that |
| Monitor simulator, `reused_version` of a fork | A settled index above the last commit, by the product's own `undecided_count` | Bug 27 justifies it. The core subject now compares the applied commands of each index, and the node subject the clients' responses. Neither uses that count. `changed_version` is new |
| Monitor simulator, commit on slow disks | One more write time for each write that a follower's backlog needs | Seed 1249 failed after elections began to pad the log. The first change let followers catch up before the fault, which removed that case from every run. After the review, the old timing is back, and the bound grows instead |
| `ReplicaFixture` | It sets `window_entries = 0`, so its tests run without the padding that the product uses | The assertions are unchanged. Only `PaddingTest`, the node tests (a window of 4) and the simulator (1 to 16) cover padding, and the tests with real processes the default |
| `ElectionTest.BulkTransferCountsAsContact*` | The leader is dropped within 7 s, not 5 s | The recorded cost of [bug 51](bug-051-large-value-on-slow-links.md). The test now also counts the replies |
| `NeighborAnswerTest.AnswerWithoutTrustedKeysIsNoContact` | A revoked daemon is down 4 s after its neighbor's report, where its predecessor required the next evaluation | The leader no longer holds keys, and the last trusted answer must expire. In exchange, the case of a new leader, an expected failure before, passes |
| `ReplacedServerTest` | It waits 2 s between the two processes, and the client learns the incarnation from a real predecessor | The expected failure that it replaces used `update_peer`. That case is not fixed, so the expected failure was restored beside it |
| `test_restarted_daemons_connect_within_10_s`, an expected failure | 128 busy loops, not 48 | It still shows the open issue. Nothing checks the case of 48 |

The first reviewer ran the session simulator's 20,000 default seeds, its regression seeds and `BadPathTest`, before the last changes of its checks.

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| `BlockedForwardTest` | Identical to 0.3.0. One expected failure was added beside it |
| `DeliveryStallLastsUntilTheConfirmationAlsoOnAPausedChannel` | The opposite assertion, as [bug 35](bug-035-paused-channel-hides-stall.md) requires |
| `Checker::record_send` | As strict on order. A send may release earlier deferred messages first, but its sequence must follow all of them |
| Session simulator, dial delays | Stricter: at most 2 s, and 1 s with a waiting message, where both could reach 4 s |
| `check_watermarks` | Stricter: an excess must begin beside a stuck peer, where one stall excused the rest of the run. The bound is the same |
| `World::check_retirement` | Stricter: a fault of the monitors is no excuse before `isolated_leader_timeout` while they reach no daemon |
| `World::check_detection` | Stricter: the bound of 70 s needs injected starvation of that daemon, of two on its host, or of a quarter of all, and that excuse expires. Any report of overload had sufficed. It is looser only if a starved process never reported, or was replaced |
| `World::check_mark_down` | Stricter: a daemon must be hidden and unobserved at once, ambiguous faults excuse only the causes that they resemble, and a repeated proposal counts at its own time. Looser in one case: a fault of the monitors prolongs a hidden time that has just ended |
| `ClusterKnownIssueTest`, `HistoryKnownIssueTest`, `BackupKnownIssueTest` | Now normal tests with more cases. The crash's bound is 1 s, not 1.1 s. A backup may fail, as the expected failure allowed |
| `ListenersThatNeverAnswerMakeTheClusterUnhealthy` | Stricter: it keeps its 8 runs, and adds 16 with few peers or none |
| `RetirementTakesEffectWhileTheDiskHangs*` | The opposite assertion on `open_session`, as bug 130 requires. It also checks that nothing connects early |
| `HistoryTest` | Stricter: it no longer makes the disks store the commit index before a recovery |
| Two `HistoryScenarioTest`s with a machine of an earlier release | As strict: only such a cluster still renumbers, which they test |
| `test_cluster_starts_on_released_disks` | As strict in effect: the index is below 1,000,000, not 1,000, because an election skips 1,024. A new history starts above 2^40 |
| `KeepaliveTest` | The limits scale with the interval of 6 s, and have no more slack than before |
| `Simulation::wait_for_connections` | Stricter: the 10 s also hold for an idle session, and a new session or incarnation does not restart them |

The fault matrix is now 40% of the cluster simulator's network faults, down from 50%, because two kinds were added.

## The latency of a closed loop under a sanitizer

`BenchTest.OverloadedClientWritesMeetBackpressureAndSurviveFaults` failed under ThreadSanitizer on a slow machine, with `slow_operation`, a check that 0.3.0 lacks.
It keeps 1,200 writes in flight, so their latency follows the throughput, and no write is starved:

| Build and cores | Writes completed | Median | Longest healthy wait |
| --- | ---: | ---: | ---: |
| Release 0.3.0, two cores | 11,937 | | 1.1 s |
| Release 0.4.0, two cores | 10,029 | | 1.1 s |
| ThreadSanitizer, 20 shared cores | 7,437 | 0.43 s | 1.0 s |
| ThreadSanitizer, two cores | 1,574 | 1.7 s | 3.1 s |
| ThreadSanitizer, one core | 1,055 | 2.7 s | 4.4 s |
| ThreadSanitizer, three runs on two cores | 605 | 4.8 s | 6.5 s |

Each row is one run on a busy machine. The limit of 5 s thus asserted the speed of an instrumented build. The release build keeps it. Under a sanitizer, a wait over 5 s now fails only if it also
exceeds five times the median. With three runs on two cores, the old test failed 9 of 9 times, and the new one passed 9 of 9. On a fifth of one core, both fail with `undrained`.

## Older checks that were tightened

These were already loose in 0.3.0. The entries are by the author of the changes, a model.

| Check | Now | What remains wider than the promise |
| --- | --- | --- |
| Session simulator, `unavailable` | A send or a reply needs short memory. A withdrawn call needs that, a backlog of over 1/32 of the limit or a blocked inbox. It had needed no cause | The shortage is read from the product's counters, which include credit. For a call, it may have held at any time since its start, and its peer's stall is not checked |
| The same, `evicted` | It needs short memory and more than the standing bytes, or requests in a blocked inbox. A client that answers must have confirmed nothing for 700 ms, and another session or a worker must wait. Any eviction had passed after 250 ms | The shortage may lack one message. A worker counts for 750 ms after its last refusal. A stuck client counts as gone after 250 ms of silence, not 500 ms. Early evictions are not checked for a preceding one |
| `PrimaryScenario`, a healthy client's wait | 1 s and one turn of each other client: at most 1.19 s, where it was up to 5.7 s. Under overload, where there was no bound, 2 s and two turns | Clients that also write to stuck replicas keep the old bound, up to 1.87 s: [bug 147](bug-147-second-gap-after-a-rejection.md). The queueing delay keeps its bound of 2 s, because seeds reach 1.7 s |
| At most three stuck replicas | `StuckReplicaSeedTest` gives each troubled client its own, up to 22 | |
| The deleted test of a silent sender's partial message | `PartialMessageTest` requires that exactly those are discarded that make memory short, and that all arrive | |
| The audit's `unavailable` | Unchanged | It needs a stall of 0.5 s, not 0.75 s, and no short memory. Its records show neither the transit of an ack nor credit |

Each new condition has a mutation. The first form of these checks failed 100 of a million seeds. Five were in the workload of bug 147, and one waited for other clients' turns. The others were errors of the checks, which
missed a state that exists only inside a step, or a worker whose reply got `unavailable`. Among the default seeds, 900 showed such an error: a call that is deferred and withdrawn in one step.

## Review of the later changes

A third model, which wrote none of these changes, read every removed or changed line in `tests/`, `tools/check/` and `workloads/` from ae25687 to 158c26c, and the changes of
`transmit_queue_test.cc` and `tests/audit/checks.py` since 0.3.0. Its own change, in the first row, has had no second reader.

| Check | Change | Verdict |
| --- | --- | --- |
| Monitor simulator, `unexpected_stop` | Weaker: it accepted any stop once a failure of `fdatasync` was armed | Needless. Tightened: that `fdatasync` must have failed. The default seeds and 4,000 further `node` seeds pass. A full disk still excuses any stop in its run, as in 0.3.0 |
| A closed loop's latency under a sanitizer | Weaker, as described above. Of the open-loop stream, it bounds only the p99 of the admitted writes | Justified: the limit measured the instrumented build's speed, and the release build keeps it. Every other violation still fails the test |
| Session simulator, `session_timeout` | Weaker: a lost `RESUME` no longer refutes a timeout. Stricter: it no longer supports one | Justified: a sender can act only on the frames that it reads. The end of a handshake is taken from the product |
| `ClientThatSavedAGivenUpMemberListLearnsLaterLists` | One write precedes the fault, so the kept log is never empty. The assertions are unchanged | Justified: an empty log gets a new log ID, which the client must refuse. That case had occurred only by chance. The fault budget's page now states it |
| `TimeSliceTest`, `SlowCallerIsBehindForAsLongAsAThreadExists` | Deleted with the behavior that they tested | Justified by the starvation that it caused. The burst test keeps its assertions. No test there checks that bursts are counted for each peer |
| `FlippedBitInStoreIsNeverServed` | The only monitor must keep running, where it had to exit | Bug 148 requires it. Stricter on values: exactly one key fails, and all others are compared |
| `DeletesOnlyTheOldestMarkersOfMissingDirectories` | Markers of missing directories stay, up to a bound | Bug 135 requires it. It checks exactly which one is deleted |
| `ChannelTest` | Only `AlignedChannelTest` aligns its payloads, and it requests credit first | As strict: its assertions are unchanged, and the credit is the recorded cost of [bug 91](bug-091-aligned-payloads.md) |
| Session simulator: `unavailable`, `evicted`, `PrimaryScenario` | Stricter, as the previous section says. Each condition was added to the old ones, and no bound grew | `mixed_writes` keeps its old bound |
| `AlignmentTest`, `test_latent_corruption.py`, `test_renamed_original_is_an_earlier_copy` | Stricter: expected failures became normal tests with more cases | |
| `test_down_in_a_copied_directory_stops_no_process_of_the_original` | Stricter: it also has a daemon | |
| `tests/audit/checks.py` | Stricter: no scenario omits the time limits | |
| `ReplayLossTest`; mutations `controller_ignores_superseded` and `returned_credit_stays_active` | As strict: the same bounds and seeds, and the same removed statements | |

The other changed lines follow changes of signatures, or add faults and options.

A fourth model, the tester of the last histories, read the changes after that.

| Commit | Verdict |
| --- | --- |
| e283833 | Stricter |
| 9fbfbef, e4cd80d | As strict |
| 2ef3dce | Narrower: the fixture first waits until the channel has been blocked for 100 ms, as [bug 157](bug-157-closed-sessions-hide-paused-channel.md) now requires. Its new test omits `add_session` on a starved machine |

The testers of the last fixes, all models, judged the checks that those fixes changed.

| Commit | Verdict |
| --- | --- |
| a744ba5 | Weaker: the simulated operator's second recovery hid [bug 182](bug-182-new-leader-exempts-replaced-data.md). It was removed. The other changes are justified |
| d2e419d, d973462 | Narrower expected failures. Normal tests cover their former cases |
| b449062 | Earlier tests remove the new field, and a new test covers it |
| f8065d2, c10dc04, 2f9c640 | As strict, or stricter |
| d9edd19 | A new test checks the backup's contents, not its exit status. A similar scenario failed 18 of 20 runs without the fix |
| 6a864f0 | Inverted: the error of an awaited job no longer counts as a report. The changelog has that break |
| The ports of the scripts of bugs 16 and 90 | As strict. Both fail on release 0.3.0 |
| 53f5ea9 | Stricter |
| 910755b | Slightly weaker: it compares the parsed file, not its text, and accepts the deleted table. That state now has an expected failure |
