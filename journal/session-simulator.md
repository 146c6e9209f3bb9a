# Session simulator

## Problem

The protocol model has no credit, memory limits, channels, clients or timers, and it is not the production code.

## Design

- The simulator hosts the production `Peer` behind `PeerHost`. Records are atomic, because the transport discards a
  partial one; the integration tests cover each byte offset. A seed takes about 0.6 ms and 1,100 steps.
- Each seed enables a random subset of faults and features. With all of them on, resets would hide replay.
- The checker keeps its own record of sends, deliveries and releases.

## Wrong guesses

- "A session never reaches the application before the previous one's notice." A session that the application never
  opened may deliver its messages after the application has opened the next. No send can fall behind a gap that way,
  so the check now covers only sessions that the application has seen.
- "An idle cluster replaces no connection once every session is connected." A rebind's dial can wait behind a
  half-open handshake for 5 s, so the idle check starts 10 s after the last fault.
- "Cycles of handlers never stop if forwarded messages are at most 1/16 of the limit." That held for 200,000 seeds,
  and failed in 5 of 1,000,000 (`bugs-session.md`). Before the bound, 1,255 of the 1,336 standstills had payloads of
  up to half of the limit, and 59 of up to a quarter.

## One million seeds

Seeds 1 to 1,000,000 ran 1.09 billion steps, with 94.8 million deliveries, 24.8 million connection activations,
1.8 million replays and 12.0 million reset notices. The five standstills were the only violations. That run preceded
the exact check of `never_sent` below.

## Mutations

`never_sent_per_connection` survived 40,000 seeds at first. The checker only required that a `never_sent` message is
not delivered, and a message that a lost connection carried is not. It now decodes the written frames and requires
the exact state. In the table, `protocol` means that correct peers caused a protocol error, and `cause` a reset
without its stated cause.

| Mutation | First failing seed | Property |
| --- | --- | --- |
| `reuse_incarnation` | 6 | P2 |
| `follower_accepts_old_incarnation` | 18 | P2 |
| `controller_accepts_old_incarnation` | 3 | P1 |
| `controller_skips_restart_reset` | 2 | P1 |
| `follower_skips_restart_reset` | 3 | P2 |
| `controller_clears_counters` | 5 | cause |
| `follower_keeps_counters` | 3 | cause |
| `retirement_keeps_record` | 3 | P2 |
| `incarnation_change_keeps_handshakes` | 6 | protocol |
| `controller_ignores_superseded` | 5 | P3 |
| `follower_ignores_reject` | 7 | P3 |
| `follower_reopens_closed_epoch` | 22 | P3 |
| `follower_skips_epoch_reset` | 94 | protocol |
| `ignore_closed_epoch` | 22 | P3 |
| `ignore_closed_epoch_incarnation` | 19 | cause |
| `ignore_generation` | 7 | P3 |
| `dial_during_handshake` | 1 | P3 |
| `reset_keeps_connection` | 3 | crash |
| `read_replaced_connection` | 4 | protocol |
| `no_connection_timeout` | 4 | P3 |
| `no_handshake_timeout` | 4 | P3 |
| `no_idle_keepalive` | 1 | P3 |
| `no_client_record_token` | 8 | P3 |
| `client_keeps_instance` | 64 | P3 |
| `ack_on_receipt` | 1 | P1 |
| `ack_ignores_tokens` | 1 | P1 |
| `discard_before_close` | 128 | P1 |
| `replay_from_delivered` | 1 | protocol |
| `never_sent_per_connection` | none of 40000 |  |
| `handle_survives_reset` | 3 | P1 |
| `open_session_skips_pending_notice` | 6 | P1 |
| `dispatch_sessions_independently` | 16 | P1 |
| `no_memory_reserve` | 1 | P4 |
| `no_overflow` | 5 | P3 |
| `no_overflow_limit` | 2 | P4 |
| `no_deadlock_allowance` | 104 | P3 |
| `partial_message_keeps_budget` | 5 | P3 |
| `credit_outlives_connection` | 1 | P3 |
| `no_credit_return` | 2 | P4 |
| `no_writable_retry_on_tick` | 2 | P3 |
| `no_credit_retry_on_tick` | 29 | P3 |
