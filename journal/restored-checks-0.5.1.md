# Checks that were weakened before release 0.5.0, and restored

A model's review listed the checks that had been narrowed, some after a failure. Each row says what the check does now, and what shows that it can fail.

| Check | Was | Is | Shown by |
| --- | --- | --- | --- |
| The audit's `missing_event` | Took its first and last epoch from the log under test | Covers each epoch of the map's history. The observer reads the events after that history | `test_loss_of_any_event_is_a_violation`, and the removal of the first events from two real records |
| The audit's dumps | Skipped `data/`, `done/`, `lease/`, `quota/` and `lock/` | `check_dumps.py` compares their rows with each other, with the transactions' model, with clients' lists and with the holders' writes | Nine alterations, and the removal of a key under each prefix from real dumps |
| `audit_fencing` | Abandoned its queue at a stop | Drains it without the delay | In three runs, each daemon's last process judged each dispatched request: 1,928, 1,957, 335 and 728 |
| The damage simulator's `has_archive` | Took an archive's last position from the product's superblock | Reads the archived log from the disk's image. An archive with an entry that never committed may still stay | The mutation `archive_is_never_deleted` fails at seeds 1, 2 and 5 of the first five |
| `OverloadedLinkTest` | Allowed 4 disconnected sessions before its cut | A second test requires 0 | It fails: [bug 737](bug-737-overloaded-link-drops-connections.md) |
| The checker's `slow_operation` | Omitted each operation that involved a fault's target | One that can fail over must end within 5 s of the verdict | `FailoverLatencyTest`. A load generator whose primaries do not fail over got 35 violations in a pause of 14 s |
| Three failover tests | Required no `reset`, although a write that is given up counts as `refused` | Require no refusal either, except that a restart may exhaust the retry budget: one of 4 s refused 51 of 620 writes | A load generator that never retries |
| The paused channel without a handle | Replaced by a test that keeps its handles | Both run | It fails: [bug 738](bug-738-pause-without-a-handle-hides-a-hung-worker.md) |
| A monitor that missed a revocation | Read the revocation from the cluster's directory | Also runs from an earlier copy of its files | It fails, as [proven](bug-194-recovery-undoes-revocation.md) |
| Three tests of the connector | Skipped if the process had stalled | Repeat such an attempt, and fail if none of ten reaches its checks | |

## The bound after a verdict

A latency record has a source, a second and a stream, but no peer. So every fault of that time excuses an operation until its verdict, and the check is silent where a wait could be right:
without a verdict, for a source that is a target, and if the faults could have taken each spare peer. The manifest's `spare_peer_counts` gives that number.

Six of the repository's workloads with `failover` had no violation, in one run each with 24 daemons and lower rates.

A bound for streams without `failover` was rejected: their operations rightly wait for a killed peer until the run ends.
`stalled` still excuses a pair while its primary waits for an unhealthy replica, because a wait's event names no stream. A wait beyond the verdict now shows as a `slow_operation`.

## Left as they are

- **The session simulator accepts an eviction 800 ms after a worker's wait.** The library evicts after 750 ms, at a tick of 50 ms. The check's other times allow for that tick too. With 750 ms, seed 4074899 still fails.
- **A refused operation is no violation.** Admission refuses work by design. The report counts it, and its percentiles take it as 60 s.
