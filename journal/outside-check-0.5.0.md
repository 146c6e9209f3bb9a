# The outside check of 0.5.0

Its author, a model, wrote none of the product. It took the promises from the requirements, the README, the manual and the Python type stubs.
It read product source only for the names of a lock's waiter keys, for the packet relay's nftables rule, and to locate the findings.

## Method

[The audit](audit.md) already checked P1 to P5, single keys and watches. Its fencing checks were by the author of the blocklist, and it had no packet delay. It gains four scenarios:

- `control`: seven Python clients use the features of 0.5.0, beside the audit's C++ store clients and seven daemons. Three or five monitors are killed (also all at once), paused, wiped,
  rolled back and cut off. Daemons and clients are killed, paused and cut off, and daemons wiped. The faults overlap.
- `control_delay`, `cluster_delay` and `fencing_delay`: the same, and two earlier scenarios, with 3 to 15 ms of delay and 0.5% loss on every packet.

Each transaction also puts a key with its own ID. The final store therefore shows whether and when a transaction with an unknown outcome has applied, also one of a killed client.
A model replays them by version, and every result, list, watch and backup must agree with it. Using a watch as the reference would have left watches unchecked.

`tests/audit/control_alterations.py` corrupts the record of a real run in 38 ways, at least one for each new check, and requires a new violation of that check.

## Promises and their checks

| Promise | Violations |
| --- | --- |
| P1 to P5, linearizable keys, calls, mark-downs, the fault budget | [The earlier ones](audit.md#promises-and-their-checks), now also with delay and loss |
| A transaction applies entirely, at most once, and only if its conditions hold. A confirmed one is never lost | `transaction_misapplied`, `transaction_lost_or_repeated` |
| Its gets and its failed condition are those of its index, also after a retry. Every error but `outcome_unknown` means no effect | `wrong_transaction_result`, `refused_transaction_applied` |
| Transactions and lists are linearizable | `stale_store`, `wrong_snapshot` |
| A watch gets each transaction as one batch: its net changes, in key order, with no gap | `wrong_batch`, `missing_batch` |
| A lease lasts one TTL from its last confirmed renewal, and while `is_valid` holds. One write then deletes all its keys | `early_expiry`, `missing_expiry`, `partial_expiry` |
| A token has one holder, and a write under it never applies after the next. Waiters get the lock in order | `shared_token`, `write_of_former_holder`, `waiter_overtaken` |
| The monitors, and a daemon that has the epoch, refuse a fenced client. An entry never expires early | `write_of_fenced_client`, `reply_to_fenced_client`, `early_fence_expiry` |
| A daemon dispatches a message only once its map has `min_map_epoch` | `reply_before_epoch`. A rejection with `unavailable` must occur in each run |
| A change of a map value applies at most once, and only under its condition | `wrong_map_write`, `map_condition_ignored` |
| Epochs are consecutive. Every reader and follower sees the values, daemons and blocklist that the history gives for its epoch | `epoch_gap`, `map_differs_from_history`, `stale_map` |
| A backup is the store at one version, with every write confirmed before it began, and the map's values. Each one is restored, started and read | `stale_store`, `wrong_snapshot`, `wrong_backup`, `wrong_backup_map` |
| Each change of the map has an event, with its epoch and actor, and the log survives failovers | `missing_event`, `event_log_rewritten` |
| Quotas of bytes and leases hold. A refused write has no effect, no delete is refused, and the reported usage is exact | `quota_exceeded`, `refused_put_applied`, `delete_refused`, `wrong_usage` |
| A paused daemon is unavailable in each client's map within 3 s. Probes flag at most a third. A flag ends, and resets no session | `late_flag`, `too_many_flags`, `flag_remains`, `reset_without_cause` |

## Findings

**A blocked handler made admission refuse other threads' sends:** [bug 581](bug-581-refused-beside-a-blocked-handler.md), fixed.

**A call for a lock can pass a waiter that queues during that call.** The lock was released, a waiter was queued, and 12 log entries later a caller took the lock without queueing. `acquire_lock` reads the queue
before it tries the key, so a waiter can join in between. The manual promised the order of "arrival", and now says what holds. The first `waiter_overtaken` forbade any acquisition beside a waiter, which no order of overlapping calls requires.
It now forbids passing a waiter that is ahead in the queue, or was queued before the call began. That run had not recorded when the call began, so it could not be checked again.

**The event log of a new cluster can lack the first boots.** In 3 of the first 4 `control` runs, a daemon's boot was in epoch 1, and the first event in a later epoch. The first leader commits
a waiting boot before the entry that enables the feature version. The manual said that the log starts once every monitor runs 0.5.0. It now states this case, and `missing_event` begins at the first event's epoch.
The map's history has those boots. Holding them until that entry commits would change the start of every cluster, and was not tried.

**`audit_fencing` could exceed the 30 s of a shutdown.** This was a fault of the test program. Its worker takes the newest request first, so fenced requests pile up, and after the
stop request it still spent 20 ms on each of about 1,800. The record shows a request every 20 ms until the kill. The worker now stops at once. The timeout and the checks are unchanged.

## Runs

All ran on a shared machine of 32 cores, at load averages of 25 to 530. A seed selects settings and faults, and does not reproduce the timing.

| Code | Scenarios and seeds | Passed | Failed |
| --- | --- | --- | --- |
| 87eb0a4b | `control` and `control_delay`, 1 and 2. `cluster`, `cluster_delay`, `fencing`, `fencing_delay`, `store` and `resets`, 1 | 6 of 10 | `control` 1, `control_delay` 1 and 2: the first boot's event. `fencing` 1: the test program's shutdown |
| 6e2f6684 | `control` and `control_delay`, 3 to 7. `fencing` and `fencing_delay`, 3 and 4. `cluster_delay`, `connections`, `detection`, `disks`, `idle`, `membership`, `overload`, `paused_peers`, `replication` and `storm`, 3 | 20 of 24 | `control_delay` 4: the lock's order. `detection` 3: bug 581. `control` 6 and `disks` 3: `store_unavailable` |
| fd4c8041 with the fix of bug 581 | All 29 scenarios: `detection` 3 to 5; `overload`, `lock_cycle` and `ring`, 3; the others, 8 | 31 of 31 | |
| fd4c8041 | `control`, `control_delay`, `cluster`, `cluster_delay`, `fencing`, `fencing_delay`, `store`, `resets`, `detection` and `overload`, 9 | 9 of 10 | `detection` 9: bug 581 again |

The two `store_unavailable` were gaps of 12 and 11 s without a commit, in two separate clusters at overlapping times. The monitors logged "its disk does not respond", and the load average was about 500.
So the shared disk is the probable cause. It was not measured separately.

No run lost, duplicated or reordered a message or a write, and no process of the product crashed or hung. The third row's runs checked 7.4 million deliveries, 276,000 writes,
29,000 transactions and 41 restored backups, across 145 changes of leader and 69 syncs. In the `control` runs, a paused daemon stayed available to the last client for 0.16 to 0.71 s, and for 0.59 to 0.88 s with delay and loss.
The corruptions were applied to five records, the last two with all 38, and each was detected.

About 70 calls on a healthy cluster also tried the manual's limits and permissions of transactions, leases, map values, history, the blocklist, quotas, backups and restore. Each agreed with the manual.

## Not checked

- The C API and the `seqlink lock` command under faults. The new clients use Python, which wraps the C++ library.
- The flag's 150 ms, `is_slow`, zones, slow calls, and anything at the scale of hundreds of daemons.
- Quotas at the daemons, the tenants' fairness, and `max_sessions`. `max_watches` was tried only without faults.
- Elections apart from locks, `MapEpochEquals`, `fence_missed`, the event log's retention, and events of kinds other than daemons, map values and the blocklist.
- Clusters of mixed releases, which `test_previous_release` covers.
- P3's isolation and P4's overload with packet delay: the relay is one Python thread, so those scenarios run without it.
