# Session simulator

## Problem

The protocol model has no credit, memory limits, channels, clients or timers, and it is not the production code.

## Design

- The simulator hosts the production `Peer` behind `PeerHost`. Records are atomic, because the transport discards a
  partial one; the integration tests cover each byte offset. A seed takes about 1,400 steps.
- Each seed enables a random subset of faults and features. With all of them on, resets would hide replay.
- The checker keeps its own record of sends, deliveries and releases.

## Wrong guesses

- "A session never reaches the application before the previous one's notice." A session that the application never
  opened may deliver its messages after the application has opened the next. No send can fall behind a gap that way,
  so the check now covers only sessions that the application has seen.
- "An idle cluster replaces no connection once every session is connected." A rebind's dial can wait behind a
  half-open handshake for 5 s, so the idle check starts 10 s after the last fault.
- "Cycles of handlers never stop if forwarded messages are at most 1/16 of the limit." That held for 200,000 seeds,
  and failed in 5 of 1,000,000 (`handler-deadlock.md`). Before the bound, 1,255 of the 1,336 standstills had payloads of
  up to half of the limit, and 59 of up to a quarter.
- "Credit is unused if its total is the same at each tick." That check failed three times on a correct core: a grant and a
  return of equal size cancelled out (30 of 397,303 seeds), a new connection got the old one's amount, and the threshold was
  the sender's share instead of the receiver's (4 of 1,000,000).

## One million seeds

At `1a6604b`, seeds 1 to 1,000,000 had no violation. They ran 1.38 billion steps, with 108.1 million deliveries,
25.6 million connection activations, 1.9 million replays and 10.9 million reset notices, 7,248 of them for a deadlock.
The first such run, before `handler-deadlock.md`, had five standstills.

Random seeds check that a rebind loses nothing. That the old connection carries traffic meanwhile needs a scripted test,
`OldConnectionCarriesTrafficUntilItsReplacementIsAccepted`, which stalls first the dial and then the handshake.

## Mutations

`never_sent_per_connection` survived 40,000 seeds at first. The checker only required that a `never_sent` message is
not delivered, and a message that a lost connection carried is not. It now decodes the written frames and requires
the exact state. In the table, `protocol` means that correct peers caused a protocol error, and `cause` a reset
without its stated cause.

`waiting_request_keeps_credit` survived 300,000 seeds, until the simulator checked that unused credit is returned.
`slow_peer_blocks_escalation` survived 200,000, and its rule went away with the detector's redesign. All 57 current
mutations are detected.

| Mutation | First failing seed | Property |
| --- | --- | --- |
| `reuse_incarnation` | 11 | cause |
| `follower_accepts_old_incarnation` | 17 | P2 |
| `controller_accepts_old_incarnation` | 1 | P2 |
| `controller_skips_restart_reset` | 1 | P2 |
| `follower_skips_restart_reset` | 7 | P2 |
| `controller_clears_counters` | 12 | cause |
| `follower_keeps_counters` | 1 | cause |
| `retirement_keeps_record` | 1 | P2 |
| `incarnation_change_keeps_handshakes` | 48 | protocol |
| `controller_ignores_superseded` | 24 | P3 |
| `follower_ignores_reject` | 21 | P3 |
| `follower_reopens_closed_epoch` | 666 | P3 |
| `follower_skips_epoch_reset` | 72 | protocol |
| `ignore_closed_epoch` | 94 | P3 |
| `ignore_closed_epoch_incarnation` | 296 | cause |
| `ignore_generation` | 14 | P3 |
| `dial_during_handshake` | 3 | P3 |
| `finished_dial_is_not_cancelled` | 3 | P3 |
| `reset_keeps_connection` | 7 | crash |
| `read_replaced_connection` | 2 | protocol |
| `no_connection_timeout` | 8 | P3 |
| `no_handshake_timeout` | 21 | P3 |
| `no_idle_keepalive` | 1 | P3 |
| `no_client_record_token` | 8 | P3 |
| `client_keeps_instance` | 64 | P3 |
| `ack_on_receipt` | 1 | P1 |
| `ack_ignores_tokens` | 11 | P1 |
| `discard_before_close` | 66 | P1 |
| `replay_from_delivered` | 3 | protocol |
| `never_sent_per_connection` | 1001 | P1 |
| `handle_survives_reset` | 8 | P1 |
| `open_session_skips_pending_notice` | 13 | P1 |
| `dispatch_sessions_independently` | 34 | P1 |
| `no_memory_reserve` | 1 | P4 |
| `no_overflow` | 3 | P3 |
| `no_overflow_limit` | 2 | P4 |
| `partial_message_keeps_budget` | 5 | P3 |
| `credit_outlives_connection` | 1 | P3 |
| `no_credit_return` | 1 | P4 |
| `no_writable_retry_on_tick` | 2 | P3 |
| `no_credit_retry_on_tick` | 9 | P3 |
| `no_deadlock_allowance` | 3 | P3 |
| `deadlock_waits_for_overflow` | 493 | P3 |
| `new_work_takes_dependent_promise` | 151 | P4 |
| `largest_dependent_refusal_blocks_others` | 18305 | cause |
| `no_credit_escalation` | 5004 | P4 |
| `no_wait_for_other_queues` | 493 | P3 |
| `reset_while_a_slow_peer_holds_memory` | 330051 | P4 |
| `no_wait_for_credit` | 724 | P3 |
| `no_deadlock_reset` | 846 | P3 |
| `no_label_restart` | 41151 | P3 |
| `reset_ignores_earlier_reset` | 57028 | cause |
| `reset_with_a_slow_consumer` | 124671 | P4 |
| `waiting_request_keeps_credit` | 9 | P4 |
| `replay_turn_is_never_requested` | 9 | P3 |
| `replay_turn_has_no_probe` | 9 | P3 |
| `replay_probes_raise_the_wait_depth` | 5354 | P4 |
