# Does the monitor simulator find bugs?

The first sweep of the simulator reported no violation, which proved nothing by itself. So `mutate.py` removed
36 rules from the production code, one at a time, with a limit of 40,000 seeds each. The numbers are the first
failing seed, counting from 1. They change whenever the code draws randomness in another order.

| Mutation | Subject | First version | Final version | Property, final version |
| --- | --- | --- | --- | --- |
| `constant_run_id` | core | 357 | 1 | `vote_on_minority` |
| `no_run_id_redraw` | core | survived | 43 | `voter_behind` |
| `no_echo_check` | core | 1959 | 212 | `voter_behind` |
| `keep_match_index` | core | 32761 | 8 | `entry_on_minority` |
| `no_wait_for_durability` | core | 105 | 293 | `entry_on_minority` |
| `no_commit_confirmation` | core | 7725 | 12 | `entry_on_minority` |
| `no_vote_confirmation` | core | survived | 4 | `vote_on_minority` |
| `no_probe_confirmation` | core | survived | 8 | `voter_behind` |
| `no_confirmation_run_id_check` | core | 7180 | 12 | `vote_on_minority` |
| `no_recovering_replies` | core | 1 | 1 | `no_progress` |
| `no_stale_discount` | core | 9 | 8 | `voter_behind` |
| `count_empty` | core | 2 | 2 | `voter_behind` |
| `no_all_replied_clause` | core | 13 | 7 | `no_progress` |
| `no_initialized_majority` | core | 1545 | 333 | `voter_behind` |
| `no_log_copy` | core | 1 | 1 | `voter_behind` |
| `no_copy_check` | core | 7 | 7 | `voter_behind` |
| `install_refused_copy` | core | 35 | 245 | `voter_behind` |
| `early_initialized_flag` | core | 212 | 162 | `voter_behind` |
| `no_term_adoption` | core | 2656 | 1367 | `vote_on_minority` |
| `no_provider_term` | core | 6 | 13 | `failed_start` |
| `no_abstention` | core | 7 | 1 | `vote_on_minority` |
| `initialize_on_start` | core | 282 | 5 | `voter_behind` |
| `commit_earlier_terms` | core | survived | 279 | `replaceable_entry` |
| `count_unwritten_leader_entries` | core | 17 | 686 | `entry_on_minority` |
| `commit_unmatched_entries` | core | 1 | 3 | `lost_entry` |
| `vote_twice` | core | 1 | 1 | `vote_on_minority` |
| `no_log_check_in_vote` | core | 1 | 1 | `lost_entry` |
| `read_before_first_commit` | core | 61 | 1 | `stale_read` |
| `read_counts_higher_terms` | core | 22 | 49 | `stale_read` |
| `read_counts_recovering` | core | 2225 | 2437 | `stale_read` |
| `trim_before_store_is_durable` | core | 1 | 1 | `failed_start` |
| `sync_drops_log` | core | 8 | 2 | `entry_on_minority` |
| `no_provider_check` | node | 1 | 1 | `incomplete_provider` |
| `no_map_reload_after_sync` | node | 1 | 1 | `diverged_map` |
| `read_before_apply` | node | 5 | 2 | `stale_read` |
| `no_retry_records` | node | 1 | 1 | `applied_twice` |

## What the first version missed

It had only independent phases: a partition, a fault, and a run until some kind of message arrives. The guess was
that ending a phase on a reply and then damaging its sender would be enough. It was not. Four mutations survived, and
`keep_match_index` was noticed only as a stall, after 32,761 seeds.

- Three survivors concern confirmation. A request is a broadcast, so in a phase it reaches the whole group at once, and
  the damaged monitor then recovers from peers that already know the entry or the term. The lost-reply sequences deliver
  the request to one monitor, cut the collector off, and let that monitor recover from the others. They are random in
  their members and timing, but their outline comes from the known counterexamples, so they say little about unknown ones.
- `commit_earlier_terms` needs two more elections before an entry is lost. The invariant `replaceable_entry` fails at
  the commit itself.

Most restart mutations are caught by an invariant of the proof (`voter_behind`, `entry_on_minority`,
`vote_on_minority`), which ends the run before a client could see a loss.

## Sweeps without a mutation

| Subject | Seeds | Violations | Commits | Elections | Recoveries of damaged disks | Syncs |
| --- | --- | --- | --- | --- | --- | --- |
| core | 1 to 700,000 | 0 | 44,238,664 | 3,980,716 | 3,639,001 | 3,054,191 |
| node, before the fix for slow disks | 1 to 100,000 | 0 | 9,817,817 | 545,299 | 468,737 | 505,468 |
| node | 100,001 to 196,000 | 0 | 9,434,792 | 521,453 | 447,014 | 481,614 |
| core, final code | 1,000,001 to 1,675,000 and 2,000,001 to 2,315,000 | 0 | 62,502,011 | 5,625,858 | 5,144,838 | 4,316,802 |
| node, final code | 1,000,001 to 1,070,000 and 2,000,001 to 2,035,000 | 0 | 10,312,834 | 569,957 | 488,788 | 523,735 |

All 36 mutations were repeated on the final code. Each failed at the seed in the table above;
`no_map_reload_after_sync` was reported as `diverged_store`.

## What a random run does, and what it checks

| Subject | Production code | Workload |
| --- | --- | --- |
| `core` | `src/consensus`, under a minimal host | Proposals and reads at every monitor that acts as leader |
| `node` | Also the store, chunked sync, key-value service, retry records and map, on `MemoryDisk` | Clients that write, read, watch, pause and retry, one of them only through followers; daemons that boot; sync requests sent straight to incomplete monitors |

### A random run

1. **Settings.** 1 to 5 monitors, spare and second machines, and byte limits of a few entries.
2. **Fifty phases** of kills, pauses, reboots, full, empty and rolled-back disks, partitions and message faults, within the
   [fault budget](../docs/concepts/fault-budget.md). Meanwhile an operator adds and removes monitors, edits configured lists,
   starts duplicate processes, moves directories away and back, and initializes a separate cluster under a member's name.
3. **Directed sequences**, which independent faults almost never form: a reply that becomes false, a replaced process with
   a majority of its own, and competing member lists.
4. **Liveness.** Faults stop. Some runs first lose a majority, force a recovery, and bring back monitors with given-up writes.
   Within 10 s, every running member must vote and apply a new entry.

### Properties

| Name | Violated when |
| --- | --- |
| `two_leaders` | A term is won twice |
| `lost_entry` | A later leader lacks a committed entry, or two commits conflict |
| `entry_on_minority`, `vote_on_minority` | No majority remembers the last commit or election, counting damaged monitors as remembering |
| `replaceable_entry` | A log lacks the last committed entry, yet would win an election against it |
| `voter_behind` | A monitor leaves `recovering` without an entry committed before it started |
| `early_promotion`, `unreached_voter` | A learner becomes a voter before it has a log, or before its address was reached |
| `slow_failover` | A monitor keeps following a leader that receives nothing |
| `diverged_store`, `store_regression` | A store is not a committed prefix (P5), or goes back |
| `incomplete_provider` | A monitor starts a transfer that was requested while it was empty, copying or syncing |
| `stale_read`, `misordered_write`, `not_linearizable`, `applied_twice` | A response disagrees with real time, with a sequential model, or with an earlier response |
| `diverged_map` | Monitors with equal stores have different map epochs in memory |
| `unexpected_stop`, `failed_start` | A monitor stops on a working disk, or refuses a disk that it wrote |
| `lost_proof` | A monitor that has recovered in this boot, and was not replaced, counts its disk as unproven |
| `false_conflict`, `second_cluster` | A monitor stops although no leader lacks its entries, or a separate cluster serves beside the real one |
| `reused_version`, `reused_epoch` | A new history continues the numbers of the old one |
| `no_progress` | Step 4 fails |

`scenario.h` drives the same cluster and checker from a script.
