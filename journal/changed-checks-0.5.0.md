# Review of the changed checks: disks, histories, commands and sessions

This is a model's review. That model wrote none of the reviewed changes. It compared them with release 0.4.0 (267fb7c) up to c6e951c0, by reading unless a run is stated.
[Another review](changed-checks-0.5.0-tools.md) covers the rest. The changes that this review made itself have had no second one.

## Changes that hid a regression

| Change | What it hid | Outcome |
| --- | --- | --- |
| A replay on a path that became 500 ms longer got 135 s to drain, in place of 15 s | In a run, 0.4.0 had 141 kB queued after 15 s, and the new limit had 4,556 kB | Fixed (145 kB), and the test has 15 s again. A rise after the handshake is an expected failure |
| The tests and two mutations of disks that were restored at different times were deleted | In a run, three such unused disks of 0.4.0 all stopped as `failed` | They are still refused, now with an upgrade step. Nothing is lost |
| The expected failure of mixed disks of 0.1.0 was deleted as a limit | That mix is [detectable](limits-0.5.0.md), and still accepted. This is no regression, but an open issue | Restored |

## The monitor simulator

| Change | Verdict |
| --- | --- |
| `lost_proof` and the availability rule exempt an abstaining disk | **Was weaker.** They trusted the monitor's own claim, so a false abstention excused itself. The new `false_abstention` requires damage, a fence or a second `init` |
| The operator repeats `recover` | **Was weaker.** It had no bound, so a recovery that never works the first time would pass. The new `repeated_recovery` allows one for each interruption, refusal, conflict or second `init`. Its first version omitted refusals, and failed 4 of 3,700 seeds |
| `false_conflict` lets a running old leader stop, and `MonitorWithOnlyKeptWritesRejoinsWithoutASync` waits until it has stepped down | Weaker, by design. That leader cannot know whether a successor confirmed its entries. The cost is a wipe, and `deleted_write` checks the gain |
| No progress is expected at a first start with a monitor down | As strict for the default `max_stale_disks`, with which 0.4.0 promised none either |
| No member changes while more disks are damaged than the budget allows | Needed for the empty disks of a first start. It excludes only runs beyond the budget |
| `vote_on_minority` omits a fork's term | As strict: that term has no election, and `unfenced_majority` replaces the check |
| Once a loss is accepted, each later recovery of that run may lose writes | Wider, but `less_recent_source` bounds each loss |
| A transaction may stay unanswered | Only after `FEATURE_DISABLED` with a member down. It is then left out of the model, so any effect of it is a violation |
| The watch check takes its changes from the model | As strict |
| `start_cluster` waits for the feature entry | It hides no regression, but an old bug: 0.4.0 misses the same 15 s in 6 of 2,000 seeds. That is [bug 283](bug-283-split-vote-beside-a-slow-disk.md), with an expected failure |
| The seeds of `MonitorRegressionTest` | **They had lost their meaning.** Seed 202707 had no conflict any more, and 63546 no fork. The four tests are deleted. Three guarded bugs of the simulator, whose return would cause a false violation and hide none. Each shard now requires a conflict. The fourth became the mutation `leader_resigns_before_its_first_commit`, which fails a scripted test (run) |
| `MonitorSeedKnownIssueTest` is deleted | Replaced by a scripted test of 100 timings, and by the random runs |
| Mixed releases before 0.4.0 are no longer simulated | Deleted with their code. Their logs still are |

With both new checks, 11,200 `core` seeds and 3,000 `node` seeds pass. Of those, 8,000 and 2,000 were new.

## Disks and histories

| Change | Verdict |
| --- | --- |
| `disk_verifier_test.cc` requires a repair in place of an exit | Stricter, but it **had dropped** a leader that cannot apply a write, two cases of damage behind a trimmed log, and two assertions that no monitor stops. All are restored, and pass |
| `MajorityThatRestartsOnDamagedLogsKeepsItsStores` now flushes the stores first | The original assertion also holds without that (run). The cluster then elects no leader by itself, so only the flushed case needs no operator |
| Damage is named, or the disk abstains, where an open used to fail | The intended change. Each test still requires the detection |
| The torn-write test also reverts `LAST_WRITE` | Correct: that file is written after the `fdatasync` |
| `test_latent_corruption.py` trims the logs first | Needed, or the log would repair the store. A damaged majority moved to its own test |
| `test_redeployment.py` and `test_stale_disks.py` | Stricter. Each case of a stale disk was ported. The tests of repaired overwrites went with that code, and such a disk of 0.4.0 gets a tested refusal |
| The expected failures of a reverted only monitor and of a second cluster were deleted | Their remainders have expected failures again |
| The tests of pending forks, of a stale only voter that leads, and of a log that only the monitors reach | Replaced by tests of the fence and of the wait. The last now requires a refusal, and still no loss |
| The audit's `damage_file` used `rglob` | **Was weaker.** Half of its superblock faults hit the file that only holds the version. It now searches the volume |

## Sessions, clients and the rest

| Change | Verdict |
| --- | --- |
| Three expected failures of the replay became tests | Stricter, now that they have 15 s: they also check the backlog |
| The replay's constants were chosen on the test's seeds | On new seeds of the shallow queue, 176 of 176 passed on 0.4.0, 178 of 178 with the first version of the new limit, and 116 of 116 with the last. No limit of a replay test or an audit scenario has changed |
| Tests, options and five mutations for peers before 0.4.0 | Deleted with their code. `restart_records_uncommitted_incarnation` has no effect without a peer of 0.2.0. The session simulator keeps its random draws |
| The tests that moved to `tests/unit/flow` | The same assertions |
| A monitor in under 2 GiB must be refused, not start | The intended change, with an upgrade step |
| The fixture of `AgentStatusTest`, and the tests of bugs 262 and 263 | Additions. Bug 262's expected failure became a test with the same faults. The test of the adaptive timeout went with it, and neither was released |
| clang-tidy omits three more checks | Each has its reason in the configuration file |

Every entry of the three `mutations.toml` files applies. The 138 that are new or changed, or name an identifier that their file lacks, also compile. The mutations were not run again, except the one above.

## Reproducers outside the repository

| Port | Verdict |
| --- | --- |
| Bugs 2, 93, 94 and 195, and the truncated manifest | Only paths changed, and one start was added. Each passes (run) |
| Bug 205 | As strict: the port fails on 0.4.0 with 113.9 dials/s, and passes with 2.7. It has lost its control |
| Bug 52, and the second cluster | They test the new `restore` and `init`, and pass (run). The first no longer covers separately restored disks: see the first table |
| Bug 188, the cluster audit, and the unlisted issues | Only paths and the changed messages or options. Not run |
