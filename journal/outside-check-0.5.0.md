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

`tests/audit/control_alterations.py` corrupts the record of a real run in 37 ways, at least one for each new check, and requires a new violation of that check.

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

**The event log of a new cluster can lack the first boots.** In 3 of the first 4 `control` runs, a daemon's boot was in epoch 1, and the first event in a later epoch. The first leader commits
a waiting boot before the entry that enables the feature version. The manual said that the log starts once every monitor runs 0.5.0. It now states this case, and `missing_event` begins at the first event's epoch.
The map's history has those boots. Holding them until that entry commits would change the start of every cluster, and was not tried.

**`audit_fencing` could exceed the 30 s of a shutdown.** This was a fault of the test program. Its worker takes the newest request first, so fenced requests pile up, and after the
stop request it still spent 20 ms on each of about 1,800. The record shows a request every 20 ms until the kill. The worker now stops at once. The timeout and the checks are unchanged.
