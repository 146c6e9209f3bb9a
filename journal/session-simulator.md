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
`slow_peer_blocks_escalation` survived 200,000, and its rule went away with the detector's redesign. All 57
mutations of 0.1.0 were detected.

## Wire version 2

At `72e895e`, seeds 1 to 1,000,000 had no violation: 1.82 billion steps, 177.6 million deliveries, 28.9 million activations (1.58 million on a
kept connection) and 334,000 first flights with messages.

Three mutations survived and were removed. Early data exceeds the receiver's share only when that shrinks, above 200 sessions; a unit test
covers it. One queue for all channels delays a higher channel but does not deadlock it. A replacement that is rejected after its activation no
longer occurred in 150,000 seeds, and has no test. The other 71 are detected.

| Mutation | First failing seed | Property |
| --- | --- | --- |
| `reuse_incarnation` | 37 | cause |
| `follower_accepts_old_incarnation` | 80 | P2 |
| `controller_accepts_old_incarnation` | 5 | P1 |
| `restart_accepts_old_incarnation` | 18197 | cause |
| `controller_skips_restart_reset` | 2 | P1 |
| `follower_skips_restart_reset` | 1 | P2 |
| `controller_clears_counters` | 5 | cause |
| `follower_keeps_counters` | 1 | cause |
| `retirement_keeps_record` | 1 | P2 |
| `incarnation_change_keeps_handshakes` | 48 | P2 |
| `controller_ignores_superseded` | 5 | P3 |
| `reject_is_ignored` | 15 | P3 |
| `follower_reopens_closed_epoch` | 105 | protocol |
| `follower_skips_epoch_reset` | 9 | protocol |
| `ignore_closed_epoch` | 90 | P3 |
| `ignore_closed_epoch_incarnation` | 68 | cause |
| `ignore_generation` | 5 | P3 |
| `dial_during_handshake` | 3 | P3 |
| `read_replaced_connection` | 3 | protocol |
| `no_connection_timeout` | 1309 | P4 |
| `no_handshake_timeout` | 9 | P3 |
| `no_resume_timeout` | 70 | P3 |
| `no_idle_keepalive` | 1 | P3 |
| `keepalive_ignores_peer_timeout` | 6 | P3 |
| `no_client_record_token` | 635 | protocol |
| `client_keeps_instance` | 134 | P3 |
| `early_hello_ignores_generation` | 22 | protocol |
| `early_accept_ignores_generation` | 95 | P3 |
| `early_accept_ignores_session` | 3 | P1 |
| `early_resume_of_another_session` | 14 | protocol |
| `early_data_ignores_sequence` | 5 | protocol |
| `early_data_ignores_partial_message` | 1394 | protocol |
| `skipped_early_message_continues` | 5 | protocol |
| `spare_ignores_may_connect` | 51 | P2 |
| `reopened_spare_answers_crossing_hello` | 37 | protocol |
| `accept_for_another_identity` | 2500 | P1 |
| `hello_is_repeated` | 40 | protocol |
| `client_keeps_spare` | 609 | cause |
| `unfinished_handshake_becomes_spare` | 249 | cause |
| `ack_on_receipt` | 1 | P1 |
| `ack_ignores_deferred_confirmation` | 3 | crash |
| `discard_before_close` | 111 | P1 |
| `replay_from_delivered` | 4 | protocol |
| `resume_omits_partial_message` | 5 | P3 |
| `never_sent_per_connection` | 5 | P1 |
| `call_tag_is_dropped` | 1 | P1 |
| `handle_survives_reset` | 1 | P1 |
| `open_session_skips_pending_notice` | 5 | P1 |
| `dispatch_sessions_independently` | 16 | P1 |
| `no_guaranteed_share` | 5 | P3 |
| `no_reserve` | 10 | P3 |
| `channels_share_one_reserve` | 60 | P3 |
| `moving_accounts_take_whole_reserve` | 307 | P3 |
| `stall_needs_no_new_ping` | 352 | P3 |
| `silent_holder_stalls_late` | 1524 | P3 |
| `responsive_holder_never_stalls` | 36 | P3 |
| `pong_is_never_overdue` | 307 | P3 |
| `unwritten_ping_has_no_timeout` | 1431 | P3 |
| `paused_channel_is_ready` | 36 | P3 |
| `held_memory_never_expires` | 3 | P4 |
| `metadata_is_not_counted` | 1 | crash |
| `partial_message_outlives_session` | 1 | P4 |
| `credit_outlives_connection` | 4 | P3 |
| `disconnected_channel_keeps_window` | 18957 | P4 |
| `no_credit_return` | 1 | P4 |
| `waiting_request_keeps_credit` | 124 | P4 |
| `sender_ignores_wakeup` | 11 | P3 |
| `receiver_ignores_wakeup` | 30 | P3 |
| `replay_batch_is_never_requested` | 5 | P3 |
| `replay_batch_ignores_pong` | 5 | P3 |
| `finished_dial_is_not_cancelled` | 95 | P3 |

## Seeds that failed in later sweeps

**3073913.** A call failed with `unavailable`, and the checker saw no shortage of memory. The library was right: a grant of 1,176 bytes made memory short, and the four withdrawals that followed ended the shortage
within the same step. The checker sampled only between steps. It now also samples whenever the library reads the clock, which each withdrawal does before it releases its memory.
The changes to admission have since altered that seed's run, so it is no regression test.

**4074899.** A stuck client was evicted although no worker waited for it any more. The library learns the end of such a wait only when the deferral gate opens, so the checker accepts a wait within the last 750 ms.
That left out the rounding of a tick, and is now 800 ms.

**4108857** still fails, also without the changes to admission. It is [the second gap](bug-147-second-gap-after-a-rejection.md) of a client with mixed writes: 1,500 ms, above even that scenario's wider bound.
