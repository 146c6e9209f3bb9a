# Review of the changed checks: the checker, backups and verdicts

This is a model's review. That model wrote none of the changes. It compared them with release 0.4.0 (267fb7c), by reading unless a run is stated.

## The checker

| Change | Verdict |
| --- | --- |
| `slow_operation` omits a `client_write` whose own replica was a fault's target | Needed for bug 212. It is the existing rule for a peer. Like that rule, it omits the whole operation, so only the `surviving_*` figures bound a slow failover |
| `stalled` omits the overlap of a recorded wait with that replica's unhealthy time | Needed for bug 212. The excuse covers all channels of that pair, because a stall event names none |
| `lost` and `replica_diverged` omit the replies to abandoned calls | As strict. Only the matched counters are omitted, the call itself must still arrive, and a delivered reply is a violation |
| A fault's seconds last until its verdict | Excuses no violation. `quiet_*` can improve after a `kill`, so compare only reports of one checker |
| `slow` and `between_targets` | New. Both excuse their targets' stalls, and the second also those within each side. Neither excuses a slow reconnect on a working link |

## The failover measures

A separate Python parser recomputed them from the pack of one run: 16 daemons, 40 s, three streams (`replicate`, `client_write`, `one_way`), and a pause, a power loss and a restart.

- All 27 maxima, refusal counts and reset counts, the three `unresponsive_ms` and `retried_operations` were equal. The run had no refusal.
- The nine `surviving_worst_second_p99_ms` were equal or up to 1.1% higher in the report, which is within one bucket.
- The surviving sources' operations in the faults' seconds were within 1.2% of the offered rate, so no large share is left out.

The parser took `recovery_ms` from the report. It did not cover overlapping faults, `between_targets`, `false_unresponsive` or `surviving_after_verdict_p99_ms`.

The main number can flatter a result in these ways:

1. **An operation that fails counts only with its time until the failure.** That includes a `client_write` that a replica rejects, or for which no replica is left: it is `reset`, not `refused`, and so not 60 s.
   A target is met only with `surviving_reset` at 0. Count such a rejection as a refusal before admission control is measured.
2. A whole second's p99 dilutes a short stall, and a fault in the middle of a second splits it. `surviving_max_ms` shows both.
3. Waits after the recovery count as quiet, and a target's own writes count nowhere in `surviving_*`.
4. `unresponsive_ms` takes each peer's first verdict, so it does not show a verdict that flaps during the fault. Nor does `false_unresponsive`.

## Backups and revocations

**An export may exit with 0 where 0.4.0 refused.** That is weaker for one disk: that of a leader that lost power. It is acceptable as an announced change. In a run with both releases, a lagging follower's export
exited with 0 and lacked a confirmed write, so the refusal never made an export complete. The command now says what the file holds, and a majority of the surviving disks can include the leader's.

| Item | Verdict |
| --- | --- |
| The proof that no export holds every *confirmed* write (K20) | Holds. The two runs leave the same bytes |
| The same for *applied* writes | Holds for a leader's disk, and for disks of 0.3.0. Release 0.4.0 kept that promise for its own disks by refusing, so giving it up was a choice |
| The most recent export of a majority is complete | Holds by Raft's election rule, for the *voters* of one history. Its test has one term, and compares versions and not contents |
| Tests that required a refusal after a reboot, and now require the entries | Stricter for confirmed writes. The file can now hold an unconfirmed one |
| The proof for a missed revocation (K8) | Holds. It also follows that the first of two administrators to reach uninformed monitors wins, even if it is the revoked one |
| `test_monitor_that_missed_a_revocation_refuses_the_certificate` | It passes because the monitor reads its credentials from the cluster's directory. It no longer shows the limit |

## Verdicts

| Change | Verdict |
| --- | --- |
| The simulator counts an unverified daemon as unhealthy | It matches `seqlink status`. A new invariant and the convergence check bound false cases, and the check of mute listeners is stricter |
| Four expected failures became tests | They keep their faults and bounds |
| `WorkerThatConfirmsEachMessageLate*` expects `up` until the worker stops | The intended change of bug 199. It checks both directions |
| `PausedChannelStallsItsReceiverAlthoughEachSessionIsClosed` now keeps the sessions' handles | **Weaker.** A program that calls `pause_delivery`, keeps no handle, and hangs while its peer closes each session was stalled in 0.4.0, and no longer is. The guide says so |
| The tests of the two deleted trackers | `DeliveryStallTest` and `PauseOwnerTest` cover their cases, with that exception |
| Two tests of probes to releases before 0.4.0 | Deleted with their code |
