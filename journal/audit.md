# The independent audit

`make audit` (or `scripts/audit.sh [SCENARIO...] --seed N --seed-count M`) checks the promises from outside. Its author, a
model, wrote none of the product or of its history checker, and read none of their source: only `include/seqlink`, `docs/`,
the README and the requirements. The code is in `tests/audit`. The [second check](#the-second-check) also read the
product's changes since 19c9532. The [audit of 0.2.0](#the-audit-of-020) is by another model that wrote none of the product. It also
read the changes to the tests and the history checker, and product source only to locate a finding. So is the
[audit of 0.3.0](audit-0.3.0.md), and the [outside check of 0.5.0](outside-check-0.5.0.md), which adds the `control` and `*_delay` scenarios.

## Design

Three C++ clients use the public API: `audit_daemon` (a standalone messenger, an `is_client` messenger or a cluster member),
`audit_replication` (a client, primary or replica) and `audit_store_client`. Python starts them and real monitors in new network, mount and PID namespaces, injects faults, and
checks the record afterwards. The kernel ends every process with the namespace. It needs root: in a user namespace, the
kernel refuses both the rule that alters packets and loop mounts.

| Decision | Options | Choice and reason |
| --- | --- | --- |
| A record that survives SIGKILL | A `write` for each event; a mapped file; a mapped memfd that the orchestrator holds | The memfd. A system call for each message serializes the threads and hides races, and a file can stall a handler on a busy disk. A send is recorded before its call and completed after it. |
| Linearizability | A search over orders; the results' log indexes as a witness | The witness, verified against real time and by replay. It is linear in the history, and a store dump becomes one more read. |
| Network faults | A relay; nftables | nftables, `ss -K` and a rule that overwrites payload bytes. Daemons rebind to ports that a relay would not know. |
| A clock set back | Interposing `clock_gettime`; editing `incarnation` | The documented file is moved an hour ahead, and a later wipe or rollback meets a lower clock. That works for monitors too. |
| Power loss | SIGKILL only; ext4 on a loop device | `EXT4_IOC_SHUTDOWN` without a log flush. An unsynced marker file must be lost each time. |

A seed selects each node's settings (threads, security, join policy, limits, token use, handler thread) and the faults; every
third seed shrinks the socket buffers. It does not reproduce the timing, so a failed run keeps its whole history.

## Promises and their checks

| Promise | Source | Violations that the checks report |
| --- | --- | --- |
| P1: deliveries are an unaltered prefix of the accepted messages, in one session and channel | Requirements, guarantees | `sequence_number`, `duplicate`, `gap_or_reordering`, `altered_message`, `wrong_session`, `refused_message_delivered` |
| Confirmed means that the token was released | guarantees | `early_confirmation` (`flush`, `get_confirmed_sequence`), `confirmed_message_lost` |
| Nothing is lost silently: one notice for each session, with exactly the unconfirmed messages. It may omit a call that the receiver has confirmed | Requirements, guarantees | `missing_notice`, `repeated_notice`, `wrong_unconfirmed_list`, `never_sent_delivered`, `never_confirmed` |
| A notice comes between its session's last message and any use of the next | messenger.h | `delivery_outside_session`, `session_opened_before_notice` |
| Only the listed causes end a session; a 30 s pause, a cut, a rebind or a mark-down never does | guarantees | `reset_without_cause` |
| Handlers for one peer never overlap; a paused channel delivers nothing | messenger.h | `handler_overlap`, `delivery_while_paused` |
| P2, across a receiver's restart too in a cluster; no traffic before the boot is committed | Requirements, guarantees | `old_incarnation_after_new` (by number and by true start order), `wrong_incarnation` |
| P3: unaffected links keep delivering (no gap over 5 s), and the others within 10 s of the heal | Requirements, guarantees | `delivery_stopped`, `late_delivery`, `slow_handshake` |
| P3: sends wait at most 1 s between two deliveries on a link that had no fault for 10 s. Not checked on a ring's channels, or on a limited link | guarantees | `isolation_gap` |
| P3 on a saturated link: a session lacks a connection only during its own fault and the 10 s after it | guarantees | `slow_reconnect`, `connection_lost` |
| A replay to slow peers does not hold back a peer on another link: no message is over 5 s late from 10 s after its own fault | guarantees (P3) | `late_delivery`, `late_confirmation` |
| A backlog drains in the time that the link's capacity explains | The audit's own limit, [below](#replay-over-a-limited-link) | `slow_drain` |
| `on_connection_change` reports the latest state | messenger.h | `stale_connection_state` |
| Acks and sends continue while a handler blocks; a confirmation takes at most 2 s | guarantees | `late_confirmation`, `delivery_stopped`, `send_blocked` |
| P4: both limits hold, computed from the record and as reported, apart from the stated excess beside a stuck peer; memory and descriptors are bounded | Requirements, guarantees | `send_queue_limit`, `inbox_limit`, `process_memory`, `descriptor_count` |
| Refusals are the documented ones; `on_writable` follows within 5 s, or 10 s after a fault or the peer's first start; a maximum-size message gets through | guarantees | `wrong_send_result`, `early_timeout`, `missing_on_writable`, `late_on_writable`, `send_starved` |
| A send is `unavailable` only if its peer is stuck: a fault affects that link, or the receiver has confirmed nothing for 0.5 s. `on_writable` follows | guarantees (P3) | `wrong_send_result`, `missing_on_writable`, `late_on_writable` |
| A stuck replica or client stops no healthy one: small and large writes to healthy replicas succeed after a gap of at most 1 s, also on a session that carries writes for stuck ones | guarantees (P3) | `delivery_stopped`, `healthy_write_failed`, `reset_without_cause` |
| No replica misses a write unless its primary is told: by a refusal, by a withdrawal's callback before the next write arrives, or by the reset notice. A withdrawn call is never dispatched | guarantees (P1) | `silent_missed_write`, `never_sent_delivered`, `gap_or_reordering`, `duplicate`, `altered_message` |
| A rejection reaches the caller with its error, and `cancel` returns true exactly if the result is `cancelled` | messenger.h | `wrong_call_result`, `call_result_count` |
| Handlers that follow the channel rule never stall and are never reset, at any size | guarantees | `delivery_stopped`, `reset_without_cause`, `never_confirmed` |
| However many peers stop at once, maximum-size messages reach the others after at most 1 s | guarantees (P3) | `isolation_gap`, `delivery_stopped` |
| `send_or_defer` is never refused for space, keeps its order, and loses nothing silently | messenger.h | `wrong_send_result`, `sequence_number` and those of P1 |
| A call's callback runs exactly once and in time, with its own reply or a justified error | messenger.h | `call_result_count`, `wrong_call_result`, `late_call_result`, `late_reply` |
| A dropped confirmation resets the session, and the sender gets the message back | messenger.h | `abandoned_without_reset`, `confirmed_message_lost`, `early_confirmation` |
| A watch reports every change once and in order, or ends with `not_found`. It is `unavailable` only during a fault or the 10 s after it, or in `storm` while a value of 16 MiB is on its way | monitor_client.h | `watch_gap`, `unexpected_watch_change`, `watch_stalled`, `wrong_result`, `wrong_error` |
| A revoked grant or certificate gives no access; a denied write has no effect; a revoked daemon neither joins, delivers nor evicts | renewing-certificates | `access_after_revocation`, `unexplained_version`, `altered_message`, `reset_without_cause` |
| No write is lost to any minority of empty or stale disks, an edited member list, a duplicate monitor or a member change | fault-budget | Those of the next row |
| Get, put, delete, compare-and-set and list pages are linearizable; a retry is applied once; `unavailable`, `would_block` and `shutting_down` have no effect; a callback runs once; no confirmed write is lost | monitor_client.h, fault-budget | `stale_index`, `reused_index`, `unexplained_version`, `wrong_result`, `wrong_error`, `request_exceeds_timeout` |
| P5: every store is a committed prefix. The disk of each stopped monitor is dumped and checked as a read | Requirements, guarantees | The same, and `digest_mismatch`, `store_index_decreased`, `sync_from_incomplete_store`, `two_leaders`, `monitor_failed` |
| After a forced recovery, versions exceed all earlier ones. A request that a follower forwards obeys the rules of any other | fault-budget | Those of the two rows above |
| The monitors commit and recover with no operator inside the budget, and wait outside it | fault-budget | `store_unavailable`, `orchestration_failure` |
| One map for each epoch; down within 10 s; `stalled`; no healthy daemon down; retired only after 60 s | failure-detection | `map_diverged`, `map_regressed`, `late_detection`, `state_without_cause`, `daemon_not_recovered` |
| A mark-down keeps the port | Requirements | `port_changed` |
| `status` exits with 0, 5 or 3 as documented; a replaced monitor exits | cli, replacing-a-monitor | `orchestration_failure` |
| The output of `pipe` is a prefix of its input, with the stated exit statuses and byte counts | pipe guide | `pipe_output`, `pipe_exit_status`, `pipe_progress` |
| A lock has one holder for each token. No write follows its client's fence, and no dispatch precedes its `min_map_epoch`. These checks are by the author of the blocklist, so they are not independent | leases, fencing | `token_reused`, `write_without_lock`, `lease_ended_early`, `fenced_without_cause`, `write_after_fence`, `request_after_fence`, `dispatch_before_epoch` |
| No process fails by itself, and the run did what it claims | | `unexpected_exit`, `fault_without_effect`, `missing_observation` |

`test_audit_checks.py` (in CTest) alters one valid history in about 130 ways, and fails if a check has no alteration. As an
end-to-end control, `store` was run outside the fault budget, with `max_stale_disks = 0` and a rolled-back member of a bare
majority. The audit reported the lost writes: 6,172 `stale_index`, 1,606 `reused_index` and 632 `unexplained_version`.

## Scenarios

| Name | Load and faults |
| --- | --- |
| `connections` | 6 messengers, default limits, 64 MiB messages. A 30 s pause, two-way and one-way partitions, refusals, loss, corruption, destroyed sockets, rebinds, renewed certificates, no free descriptor, blocked handlers, held tokens, paused delivery |
| `resets` | Short timeouts, clients, unequal maximum sizes. Kills, shutdowns under load, wiped and rolled-back disks, clocks set back, closes, new incarnations, two processes of one name, session timeouts; `seqlink pipe` |
| `overload` | Limits of 8 to 128 MiB, slow handlers, a ring, 2 of 6 peers paused for 30 s, tokens kept across resets |
| `ring`, `cycles` | Saturated forwarding of random shape, with sizes up to the maximum: a one-lap ring on two channels, or any peer on the next channel. The last fault starts a paced replay |
| `paused_peers` | Maximum-size messages to 12 peers, of which 9 or 10 are paused, partitioned or killed at once |
| `replication` | 3 clients, a primary and 6 replicas with default limits. 600 writes a second, one in seven of 1 to 4 MiB, each to 2 replicas by `call_or_defer`. 1 to 3 replicas are blocked, partitioned, killed or paused, while clients are paused and killed |
| `idle` | One message a second from each of 9 processes, under connection faults and restarts |
| `replay_deep`, `replay_shallow`, `replay_pause` | 128 sessions over [a link of limited capacity](#replay-over-a-limited-link), 112 of them cut off or paused for 30 s |
| `replay_faults` | 8 messengers, 4 channels and 2 MiB messages over a limited link. Three partitions of 10 s, and during each replay a pause, kill, shutdown, close, new incarnation, rebind, abort, blocked handler, held token and paused delivery |
| `replay_isolation` | One sender replays to 16 peers behind 500 kB/s. A peer on an unlimited link, with 8 times their total load, reconnects 5 s later |
| `lock_cycle` | 40,000 messages/s into handlers that wait for a lock whose holder sends and aborts connections |
| `storm` | 36 cluster members on 2 cores, 9 of them paused, and up to 12 marked down at a time |
| `cluster` | 8 members and 3 monitors, both under restarts, wipes, rollbacks, pauses and partitions; mark-downs and retirements |
| `detection` | The rows of `failure-detection.md`, a paused follower, and 12 s with no monitor |
| `store` | 5 monitors. A restart of all in which an empty one reaches only a half-filled one, interrupted syncs, damage to a bare majority, and network and client faults at the same time |
| `disks` | 3 monitors on ext4: power loss of any number and during a sync, a full disk, damaged and missing files |
| `power` | One monitor on ext4, so that no peer hides a lost write: a power loss about every 1.5 s, and a full disk |
| `budget` | The limits of the availability table, then a wiped majority and `monitor recover`, then a wiped monitor with a clock set back |
| `membership` | 5 monitors. Lists edited to 1 and to 3 members, a replacement beside its old process across a partition, and additions and removals during faults |
| `revocation` | 8 busy clients and 2 daemons lose grants or certificates, while monitors fail and lose disks |
| `fencing` | Clients take one lock in turn and fence its previous holder, while clients, daemons and monitors are paused and killed |
| `short` | 3 monitors and 4 daemons, with one fault of each main kind. CTest runs it, with every check, while no other test runs |

## Replay over a limited link

Loopback never saturates, so no earlier scenario could find [bottleneck 4](fleet.md) of the fleet runs. Here 8 local and 16
remote daemons have a network namespace for each group, with a router between them. Its `tbf` queue passes 6.25 MB/s, and the
steady load is 47% of that in each direction. The 16 sessions that the fault spares share the link with the replay of the
others. A run takes about 100 s with its checks, and one core. All figures are from 19c9532 on a shared machine, with BBR.

| Scenario | Fault | Limit | MTU | Queue | Runs failed | Last reconnect | `slow_reconnect` | `connection_lost` | `delivery_stopped` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `replay_deep` | Partition that heals in two steps, 3 s apart | Outbound | 60,000 | 8 s | 5 of 5 | 10.3 to 13.2 s | 26 to 64 | 0 | 50 to 74 |
| `replay_shallow` | Partition | Both ways | 9,000 | 0.1 s | 3 of 3 | 10.5 to 10.7 s | 2 to 7 | 24 to 46 | 68 to 70 |
| `replay_pause` | Pause of 7 local daemons | Inbound | 60,000 | 0.5 s | 3 of 3 | 11.0 to 11.7 s | 5 to 8 | 10 to 18 | 30 to 35 |

Each end of a session reports its own outage. No run violated P1, P2 or P4.

The guarantees state no drain time. The audit requires that no message is over 5 s late after
`10 s + backlog / (0.8 * capacity - load)`, with the backlog and the load taken from the record. That is 39 to 47 s, about twice
the time at full capacity. After a pause the limit is a few seconds too generous, because part of the backlog is already in the
receivers' socket buffers. While the backlog lasts, `late_confirmation` is not checked for sessions that cross the limited link:
its 2 s is promised for idle sessions.

Controls changed only the kernel's settings in the daemons' namespaces, to show that the limits can be met:

| Control | Result |
| --- | --- |
| CUBIC, MSS 1,460 and send buffers of 16 KiB (8 KiB in `replay_shallow`) | Each scenario passed 2 of 2. Last reconnect 0.7 to 1.6 s; drained at about full capacity |
| CUBIC and a fair queue at the senders, at 94% of the capacity | `replay_shallow` passed |
| The same with BBR | Failed: one gap of 6 s in `replay_shallow`, and 13 `connection_lost` in `replay_pause` |
| CUBIC and MSS 1,460 alone | `replay_shallow` failed with 3 gaps |
| MSS 4,000 with BBR | `replay_pause` passed; `replay_deep`, healed in one step, failed with 8 gaps |
| A fair queue at 64% of the capacity, as a sender that is too cautious | `slow_drain`: 69 s against a limit of 46 s |

Shapes that were tried and dropped:

| Shape | Result |
| --- | --- |
| 125 MB/s with 5 MB/s of load | Passed, so the link and not the CPU causes the failures |
| 12.5 MB/s, MTU 1,500, 0.25 s queue | Reconnects in 1.3 s, and only 3 gaps |
| 12.5 MB/s, MTU 60,000, 4 s queue | Failed, but once with only 2 gaps |
| `replay_deep` healed in one step | Passed 1 of 3: a handshake that ends before the queue builds up is not delayed |
| Messages of up to 200 kB at 12.5 MB/s | One takes 2 s at a session's share of the link, too near the 5 s gap limit |

## The second check

It covers paced replay, the acceptor's priorities, continued dials, the standby timer and the statuses to congested monitors.

| Suspicion from reading the changes | Trial | Result |
| --- | --- | --- |
| A turn is lost or held when its session ends, pauses, rebinds or lacks credit | `replay_faults` | Not confirmed |
| The window, the connector thread and the dispatch threads race | `replay_faults` and `resets` with ThreadSanitizer | No report in 4 runs |
| Waiting for turns looks like a deadlock | `ring` and `cycles` with three outages of 7 s | Not confirmed in 12 runs. A 13th found A13, which needs no outage |
| The shared window couples peers on different links | All partitions healed together | Not confirmed: the fast peer left the pacing in slow start |
| The same | The fast peer healed 5 s after the others | A12 |
| The standby thread misses an expiry; a continued dial keeps an old address | `lock_cycle`, `connections`, `resets`, `cluster` | Not confirmed |

Three test changes were reviewed by a model that did not write them:

| Change | Verdict |
| --- | --- |
| The history checker ends a fault's effects 100 ms before the next fault, on several machines | Verdicts are as strict: it only shortens the time in which a stall is excused. But the early mark-down then counted for neither fault, and a recovery of 8 s was reported as 90 ms (A16) |
| `late_confirmation` is skipped during a backlog | No older scenario has a backlog interval. One history of each of the three scenarios also passes without the skip. It now applies only to sessions on the limited link |
| `replay_deep` heals in two steps | Stricter for reconnects: each session's 10 s count from its own heal. The backlog is 58 MB, not 73 MB, and the drain limit follows it |

## The audit of 0.2.0

| Change | Reason |
| --- | --- |
| Forwards follow the channel rule, and no reset is excused. `cycles` has the 5 s gap limit and the 30 s drain of the other scenarios | A cycle on one channel is no longer promised to move or be reset |
| A ring's messages reach 1/8 of the limit, not 3/8, and `overload`'s 1/4, not 1/2 | The channels' maxima now share half of the limit |
| The client no longer tunes the allocator. The limit on resident memory is unchanged | The bound is now promised with the default allocator |
| Two of five disks are damaged at once, and the intact holder of a write starts 9 s late | The budget is now any minority, with no timing condition |
| `late_on_writable` is new | Only a session's last refusal was checked, and at any delay |

The replaced tests were compared with those of fb4590c, and the history checker's changes were read.

| Change | Verdict |
| --- | --- |
| Ring tests, in the simulator and on sockets | As strict for the new promise: no reset is excused, and the inbox is checked too. On sockets, only the audit runs a one-lap ring |
| Replay drain time | Stricter: 35 s in every case |
| An outage of 60 s, not 20 s, before peers stop during their batches | As strict. It restores the precondition that each backlog needs a second batch |
| The simulator's share check; process failures and recovery in the history checker | Stricter. A full disk still explains any failure on its host while it lasts |
| The cluster simulator counts detection from a process's last step | Correct: the sampling missed a short run between two pauses |
| Pauses that cause no election: up to 480 ms, not 1 s | Weaker by intent, with the shorter election timeout |
| A monitor reads the statuses of a daemon that reads nothing | Weaker: the queue no longer fills in a monitor process, only in a test of its session class |
| The monitor simulator drops `no_progress` if the availability rule fails at the end | Weaker: it trusts the product's own `is_disk_current`. |

## Not checked

- Scale and speed: at most 36 daemons on one machine, and stores under 100 MiB. Monitors' memory is not bounded by a check.
- Cluster members and monitors behind a limited link, so a daemon's statuses to two monitors and to a congested one.
- The 2 s that another channel waits for a replay turn, other than by the 5 s gap limit. Links that differ by less than a factor of 8.
- Network delay other than queueing, and reordering (the kernel has no netem), IPv6, and clock steps while a process runs.
- Power loss of a daemon's disk. Role refusals. Backup and restore. A real reboot: the boot ID never changes.
- That memory is short when a send is `unavailable`. The eviction of a client, the queueing delay under overload, `get_deadline` and `hold_later_messages`.
- A forced recovery that loses writes, and a second cluster under the same ID. Peers and monitors of release 0.2.0.
- The detector's rules for racks, `no_progress`, `unreachable_address` and a shortage of CPU. The 20 s keepalive interval of an idle session.
- Metadata, channel weights, `fork`, host names, `ClusterClient`, holds and maintenance.
- That a crash is detected at once, other than within 10 s, and that idle memory returns to the system.
- Torn writes inside one `write` call: a power loss drops all unsynced pages that the kernel has not begun to write.
- The Python module, the metrics endpoint and `schedule_task`.
- A provider's refusal of a sync is seen only through statuses and the resulting stores; no sync request is forged.
- The condition of a write with an unknown outcome is not evaluated.
- `max_handshake_duration` is the library's own figure. The 10 s reconnect bound is measured from outside.

## Findings

No run lost, duplicated, reordered or altered a message, or gave a wrong key-value result.

| # | Found by | Finding | State |
| --- | --- | --- | --- |
| A1 | `overload`, `ring` | A ring inside the then documented bound (1/16 of the limit) stopped for good in 3 of 7 runs, once with no fault, with a quarter of the send limit queued. | Fixed in cbd590b, which also narrowed the promise to one channel and added `ResetReason::deadlock` |
| A2 | `overload` | The docs said that a confirmation follows the handler's return. A token released inside the handler was confirmed 1.3 ms before it. | Docs corrected |
| A3 | `detection`, `resets`, `idle` | `max_handshake_duration` included the process's own pause (30.007 s). | Fixed in afebb18 |
| A4 | `disks` | A monitor on a full disk ended by SIGABRT in RocksDB, not with status 1. The fleet runs found it too. | Fixed in 1c911dd |
| A5 | `ring` | A ring inside the new bound was reset with `deadlock`. Large unrelated messages waited for inboxes that held ring tokens, and filled the send queues that the forwards needed. | The documented bound now includes the inbox limit (9559bb5), and `ring` runs at it |
| A6 | `ring` | A deadlocked cycle was not reset for as long as unrelated replies flowed (43 s and 82 s). | Fixed in 9559bb5 |
| A7 | `storm` | `on_map_change` reported an epoch ahead of its entries, so two daemons held different maps for one epoch. | Fixed in c6f9385 |
| A8 | Reading | The docs omitted memory that the allocator keeps, `superseded` as a retired daemon's own reset reason, and that a lost log segment can make a stale disk. | Docs corrected |
| A9 | `ring --seed 9` | With no fault, a ring inside the bounds (2 MiB messages, 8 MiB limits, unrelated 4 MiB messages) moved 2 messages a second, and links delivered nothing for 5.5 to 6.8 s. | Closed: the channel rule replaced that allocator. `ring` and `cycles` passed seeds 1 to 8 with the same 5 s limit |
| A10 | The fleet runs; reproduced by `replay_*` | Replay on a saturated link delays reconnects beyond 10 s, and times out the connections of sessions that had no fault. | Fixed by [paced replay](replay-pacing.md). At 813fbc2, seeds 1 to 4, the last reconnect took 1.0 to 2.0 s, and the backlog 17 to 33 s |
| A11 | `store` | A restarted monitor held reconnects until it joined, for up to 1.25 s, although it refuses nobody. Its first status came after 1.0 to 2.0 s, against 0.15 s at 19c9532, so the audit saw no sync to interrupt. | Fixed in 3eb23fa |
| A12 | Reading; `replay_isolation` | A replay to slow peers held a peer on an unlimited link to their rate: 28 kB/s of 2.1 MB/s for 24 s. At 19c9532 it caught up in 2 s. | Partly fixed in 3eb23fa: it fell back to the slow rate on an overloaded machine, and in 1 of 2 quiet runs on a 4 MB/s link of its own. With a wider bypass, 4 of 4 seeds pass on each link. In 0.2.0, 3 of 3 seeds passed on an overloaded machine |
| A13 | `ring --seed 20` | With no fault, a ring at the bound was reset with `deadlock` every 5 s, at 19c9532 too. Its handlers paused the whole session, so another channel's queue kept memory that the ring needed. | Closed: whole-session pauses and the `deadlock` reset no longer exist |
| A14 | `replay_shallow`, `replay_pause`, seed 3 | At the start, a second connection replaces the first, and one side reports `disconnected` for up to 1 ms. | Open in 0.2.0: 2 of 9 runs of `replay_deep`, `replay_shallow` and `replay_pause`. No promise is broken, but the audit reports `connection_lost` |
| A15 | `overload --seed 2` | Ring links delivered nothing for 5.3 to 7.8 s while forwards waited for send queue memory, with no reconnect. Like A9. Four more runs had gaps of at most 1.9 s, and six at 19c9532 of at most 2.8 s. | Closed like A9: `overload` passed 4 of 4 seeds |
| A16 | Review | The history checker's `recovery_ms` omitted a mark-down that a daemon saw before its fault's start. | Changed in 3755892. A unit test of the history checker covers it; not repeated on several machines |
| A17 | `ring --seed 3` | A `send_wait` of the maximum size timed out after 20 s with no fault, while the ring moved. The machine was overloaded. | The cause was never established. It did not recur in 16 runs of `ring` and `cycles` on the new allocator |
| A18 | `store --seed 6`; now a step of `budget` | A wiped monitor with a clock set back took a lower incarnation, because its peers had restarted too. Running clients then refused it permanently, although it voted and could lead. | Changed in 0689840; not checked again |
| A19 | `membership --seed 1` | A replaced monitor that learned of its replacement through consensus stayed up as `failed`, and did not exit. | The audit now requires the exit. It did not recur in seeds 2 to 7; no fix was verified |

One `storm` run took 16 s to connect its 630 sessions, against 1.6 to 4.2 s in five others. Its two cores were shared with a
benchmark, and its sampling threads ran 1.1 s late. The 10 s bound assumes CPU time for the handshakes, so this is not
counted as a finding, although the audit reports it.

## Errors of the audit itself

The changes to the memory check, the ring scenarios and the first-connection limit were checked by a second model.

| Symptom | Cause and change |
| --- | --- |
| No `on_marked_down` after `daemon down` | The daemon was already down. The fault now waits until it is up. |
| `process_memory`: 165 MiB resident against a limit of 144, with queues of 21 + 17 MiB | glibc kept freed 16 MiB blocks in each thread's arena. The client now sets `M_MMAP_THRESHOLD`. The limit is unchanged, and a stricter one on the live heap was added. |
| `old_incarnation_after_new` by start order | With `JoinPolicy::manual` the client did not call `mark_joined` after `advance_incarnation`, so the old process rightly took higher numbers. |
| A command that seemed not to finish | Events were written out of time order. |
| A ring that did not drain in 30 s | It was moving, with up to 100 hops left for each message. The drain now allows 8 further hops, and 150 s in `cycles`, where the promise is only movement. The gap check is unchanged. |
| Corruption with no effect in `idle` | Too few packets. It is not injected there, and a filter now stays until it has acted. |
| `interrupted_sync` with no effect | The peers' logs still reached back to index 1, so no sync ran. The fault now repeats until one does. |
| `monitor_failed` on a full disk | The monitor shows `failed` just before it exits. That state is now allowed with a storage error, during an injected disk fault only. |
| `delivery_stopped` at the start of `storm`, 2 runs | First connections took up to 6.4 s, and the check applied its 5 s gap limit to them, although the promise is 10 s. Until a link's first delivery, the limit is now 10 s from when both ends were ready. The 16 s start above exceeds that too. |
| `fault_without_effect` in `connections --seed 5` | The only corruption was drawn for a link to the paused daemon. Not changed. |
| 0.2.0: `process_memory` and `wrong_send_result` in `idle` and `lock_cycle` | The client read past its list of four sizes, and made payloads of gigabytes. |
| 0.2.0: no `message_too_large` reset in `resets` | A connected session now refuses such a message. A new step queues one before the first connection. |
| 0.2.0: `membership`, seeds 1 to 5 | The orchestrator did not treat an added monitor as a monitor, and `store_index_decreased` mixed the statuses of two processes with one name. |

## Runs

The machine had 32 cores and was shared with builds and benchmarks.

| Commit | Scenario runs | Result |
| --- | --- | --- |
| First version, seed 1 | 6 | 1 audit error |
| 4845dfd, seeds 1 to 5 | 32 | A1 (3 runs), A2, A3, A4 |
| 9a7aaf8, seeds 2 to 4, `disks` and `store` | 6 | Passed |
| 9a7aaf8, ThreadSanitizer build, `resets` and `cluster` | 2 | No data race; A3 |
| Before cbd590b, seed 3 | 10 | 2 audit errors |
| With cbd590b, seeds 1 to 3, 5 scenarios | 15 | A3, A5, A6; 4 audit errors |
| 070958b, seed 6 | 13 | A7; 2 audit errors |
| 522cd89, seeds 7 to 9 | 39 | A7 (3 runs), A5 with A6, and the slow `storm` start |
| After 8fc27a4, seeds 10 to 13 of `store`, `ring` and `cycles`, and 1 to 3 of `power` and `disks` | 18 | 2 audit errors |
| With 9559bb5, `ring` and `cycles` seeds 1 to 9, `storm` seeds 9 to 11 | 21 | A9 |
| The same, Address and UndefinedBehavior sanitizers (6 scenarios) and ThreadSanitizer (4) | 10 | No sanitizer report. Only `process_memory`, from the sanitizers' own memory |
| 77d0204, seeds 30 and 31 | 28 | Passed |
| 75f7cba, seeds 40 to 44 | 70 | 1 audit error |
| f2bc2d3, seed 50 | 14 | 1 audit error |
| f82950f, `make audit` (seed 1) | 14 | Passed in 4 min 0 s, with 30 min of CPU time |
| 24e0953, seeds 60 and 61 | 28 | Passed |
| 5ea3bfc, `make audit` (seed 1) | 14 | Passed: 4.4 million messages, 499,000 key-value results, 156 store dumps |
| 19c9532, `replay_deep` seeds 1 to 5, `replay_shallow` and `replay_pause` seeds 1 to 3 | 11 | A10 in every run |
| 813fbc2, seeds 1 to 4 | 68 | 64 passed. A11 (2 runs), A14, A15 |
| 813fbc2, seed 5 and part of 6 | 21 | 17 passed. A11, A12, 1 audit error, and `send_blocked` in `storm` under overload |
| 813fbc2, `replay_faults` seeds 1 to 6, `replay_deep` and `replay_pause` seed 5 | 8 | Passed |
| 813fbc2, `ring` seeds 20 and 21, `replay_isolation` seed 1 | 3 | A12, A13 |
| 813fbc2, ThreadSanitizer, `replay_faults` and `resets`, seeds 1 and 2 | 4 | No data race. One `resets` run had gaps under overload |
| 3eb23fa, seed 1; `ring` seed 20, `replay_isolation` seed 5 | 21 | Passed |
| 3eb23fa, seeds 2 and 3, mostly under overload | 38 | 29 passed. A12, A14, A17. `delivery_stopped` or `send_blocked` in `storm` (2 runs), `detection`, `resets` and `replay_faults`, and `slow_drain` in `replay_deep` (30.6 s against 29.0 s) |
| 3eb23fa, ThreadSanitizer, `replay_faults` and `replay_isolation`, under overload | 2 | No data race; A12 |
| 3eb23fa, `replay_isolation` seeds 2 and 3, without overload, to find the cause of A12 | 2 | Passed |
| 3eb23fa, the same with the fast peer on a 4 MB/s link, seeds 1 (under overload) to 3 | 3 | A12 (seeds 1 and 3) |
| f2ff769, seed 1, on a quiet machine, started by the author of the last fix | 19 | Passed |
| 0.2.0 before 5053635, seed 1, under overload | 23 | 18 passed. A14 (`replay_deep`), A19; audit errors in `membership`, `resets`, `idle` and `lock_cycle` |
| 5053635, `membership`, `ring`, `cycles` and `paused_peers`, seeds 2 to 5, under overload | 16 | 12 passed. Audit errors in each `membership` run |
| 5053635, `revocation`, `resets`, `idle` and `lock_cycle`, seed 1; `short`, seeds 1 to 6, three at a time on 2 cores | 10 | Passed. Each `short` run took about 60 s |
| 558ff68, seeds 6 and 7, under overload | 46 | 43 passed. A18, A14 (`replay_shallow --seed 7`), and a gap of 2.215 s against 2.2 s in `paused_peers --seed 6` |
| fc561a6, `budget`, `ring`, `cycles` and `overload`, seed 8 | 4 | A18, in the new step of `budget` |

These runs precede the final code, which has [its own record](audit-0.2.0.md), and none had a quiet machine. During the gap in `paused_peers`, no fault was
active, and small messages took up to 0.5 s. Overload is the likely cause, but that is not established.

Under overload, other work filled the machine: tasks waited for a core 40 to 80% of the time. In 0.1.0, the runs with gaps, blocked sends
or `slow_drain` also had gaps of 2.1 to 4.2 s between samples that are due every 0.2 s. They were not repeated.
