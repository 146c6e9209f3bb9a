# Pacing the replay after a long outage

At full size, 33 sessions took over 10 s to reconnect after a partition ([fleet.md](fleet.md), bottleneck 4). Each new
connection sent its whole backlog, 2,160 connections and 420 MB for each machine, into a link of 60 MB/s.
[Sessions](../docs/internals/sessions.md#replay) has the present rules, and [the last section](#one-limit-for-each-connection) their reasons.

## Reproductions

| Name | Set-up | Without pacing |
| --- | --- | --- |
| Simulator | `replay_test.cc`: 24 daemons, one with a FIFO link of twice its load | Sessions still down 5 s after the outage in 10 of 12 cases. The other 2 have no backlog in the limited direction |
| Namespaces | 20 network namespaces of 12 daemons with 200 peers, 100 operations/s, MTU 60,000. Four are partitioned for 20 s and sit behind `tbf` | At 400 Mbit/s: 290 `slow_reconnect` up to 17.9 s, 362 `stalled`, 122 messages unconfirmed at the end |
| Fleet | 20 machines, four of them capped at 280 Mbit/s with 40 ms of delay | Run 13, with 25 machines: 111 sessions of one machine over 10 s, up to 19.6 s |
| Audit | `replay_deep`, `replay_shallow`, `replay_pause`, written without knowledge of the fix | 11 of 11 runs fail |

## Designs that were not built

| Option | Why not |
| --- | --- |
| Hold the replay while the process has dials outstanding | In run 15, established connections also went silent for 6 s. And 11 other daemons share the link |
| A window for each connection only | 2,160 smallest windows are still 35 MB |
| `ACK_REQUEST` as the feedback | It waits for the handler, and a turn inside a large message has no ack |
| A new flag that marks a reply | Peers of the released version would never send it |
| The receiver grants the turns | It sees all senders, so it would handle many-to-one traffic best. It needs a new frame |
| Pace after every reconnect | A backlog of under 3 s cannot cause a timeout, and storms would pay round trips for nothing |

## Steps

Each row adds to those above, and is one run, or one for each listed case. The machine was shared.

| Change | Result |
| --- | --- |
| One window for the process: 2 turns at least, growth of 1/8, late after 200 ms, no pacing after 20 s | Simulator: reconnects pass. Many senders to one daemon kept a 2.2 s queue. With both directions limited, the end of pacing at 20 s released an 8.5 s queue |
| A backoff for each session that doubles with each late turn; pacing ends at 60 s | Queue at most 1.2 s. Namespaces: no violation, longest reconnect 4.0 s, link 90 to 100% used. But 11 of 100,000 random seeds delivered nothing for 10 s: where every turn is late, the backoff reached 2 s on an idle link |
| Backoff of four times the excess | Those seeds pass |
| No end of pacing by time. The timeout grows with the replay's age instead | A backlog that needs over 60 s no longer ends in a burst |
| The shortest whole handshake as the timeout of a long path | Too short an estimate: 36 s for a replay at 250 ms round trip. Replaced by twice the handshake's round trip, which takes under 15 s |
| At least 4 turns | With both directions limited, 0.2 to 2.0 MB of 13 MB remained after 35 s, against 2.7 to 5.1 MB (6 seeds). A backoff factor of 8 left 2.0 to 3.9 MB, and growth of 1/3 left 2.0 to 5.2 MB |
| The same, on the fleet | No `slow_reconnect` (6.9 s at most), but 20 `stalled`: single connections lost one packet again and again |
| The timeout grows only while all of a session's turns are slow | Growth by age had hidden single retransmissions from 12 s on. By itself, no gain was measured |
| Growth of 1/32, and at least 1 turn; 4 turns only if three in a row are late | See the next table. Fleet: no violation, longest reconnect 3.8 s, backlog gone after 35 s with the link full |
| A session 8 times as fast as the typical one bypasses the window | The audit's `replay_isolation` passes; see Bugs |
| A backoff factor of 8 | With both directions limited, at most 0.3 MB remained after 45 s in 8 seeds, against up to 1.6 MB. Namespaces at 280 Mbit/s, measured just before this step: no violation |
| Bypass from 4 times as fast, and a slow turn halves it instead of ending it | A fast peer on a 4 MB/s link of its own passes in 4 of 4 seeds, against 1 of 3. Namespaces at 280 Mbit/s: no violation |

Namespaces at 280 Mbit/s with a queue of 800 kB, one machine for each variant. The link was full in all of them.

| Smallest window, growth | Connections lost again | Waits of 5 s for a confirmation | Dropped packets |
| --- | --- | --- | --- |
| 4 turns, 1/8 | 89 | 120 | 14,629 |
| 1 turn, 1/8 (timeout still growing by age) | 73 | 100 | 16,558 |
| 4 turns, 1/32 | 5 | 6 | 9,539 |
| 1 turn, 1/32 | 0 | 2 | 8,195 |
| 2 turns, 1/64 | 0 | 1 | 7,734 |

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| The probes of a replay raised the deadlock detector's wait depth from 5 to 20 in 6 ms, and a ring within its bounds was reset | Seed 5354, the only one of 400,000 | A peer's depth rises at most twice for each tick |
| A queue that waits for its turn counted as stalled | Reading that trace | It counts as moving. No seed of 300,000 needs this rule |
| Turns in FIFO order held a peer on a free link to 21-38 kB/s for 24 s, while 16 peers behind a slow link drained | The audit, A12 | The bypass. Comparing with the other sessions, and not with a fixed delay, keeps it off where a shallow queue drops packets without delaying them |

Before the last step, the code ran the unchanged `fleet-25.toml` in 25 namespaces, with the three partitioned ones sending through `tbf` at
480 Mbit/s (queues of 2, 400 and 2 MB), and `SIGKILL` as the power loss. It had no violation, a longest reconnect of 3.9 s and
a recovery from the partition of 14.8 s. Without pacing: 1 `slow_reconnect` of 10.8 s, 1 `stalled`, and 16.0 s. A shorter
schedule in 20 namespaces had 21 `slow_reconnect` of up to 10.6 s once, at restarted daemons, while other work and the host's steal cut
the daemons' CPU from 15 cores to 5. With priority for the daemons, that recovery took 0.7 s.

On unlimited links, pacing costs nothing measurable: recovery from the partition took 1.6, 2.2 and 2.7 s, against 1.6, 2.5
and 2.8 s without it (alternating runs). With half of the machines on the released version, replays to them took 6.5 s.

## A backlog in both directions

A turn is now called a batch. In 0.1.0 its round trip did not show which direction was full, and the drain took 41 s against 32 s.
The simulator's test requires 90% of the backlog to be gone after 35 s, and two cases had been given 45 s. A minimum of 8 or 12 turns while
all are late left 0.2 to 2.3 and 1.1 to 2.7 MB of 13 MB.

In wire version 2 a `PONG` carries the peer's clock. The lowest difference to the local clock on a connection is the baseline, and the
excess is the time that the `PONG` spent in a queue. Backlog left after 35 s in the simulator, over 8 seeds:

| Change | Left |
| --- | --- |
| 0.1.0 | 4-34% |
| That delay causes no backoff | 11-43%. The many senders now filled their direction, and the single sender's window starved |
| Also, it extends the deadlines of later batches | 1-21%. The delay swings between 100 and 500 ms within a second |
| Instead, a late `PONG` for a timely batch undoes the shrink and the end of slow start (chosen) | 0-6% |

All 12 cases are at 35 s again, with little margin. After a change to the simulator's dial errors shifted its random numbers, 2-10% was left, and
the replay on a link where every batch is late took 42 s against its limit of 40 s. The timeout of such batches now grows by 1/40, not 1/60, which passes that
test and leaves 0-12%: one of the 8 seeds, which the test does not use, misses. The namespace and fleet runs were not repeated for this change.

## TCP's acknowledgement in place of the `PONG`

A `PONG` needs the peer's process. With 200 daemons on two cores it came late, the pacer took that for a full link, and `pause-saturated.toml`
recovered three times as slowly as without pacing. The pacer also had to be told of every change of the backlog, and a new message did not tell it.
`ReplayScheduler` polls `SIOCOUTQ` instead, and a link's need for a budget follows from its state. The backoff, the growing timeout, the bypass,
the clock in the `PONG` and the seven states are gone.

| Option that was not built | Why not |
| --- | --- |
| A rate for each connection, and no shared state | A start that 2,400 connections can share needs about 1.5 s to reach full speed, also on a free link |
| The old window with only the feedback replaced | An acknowledgement does not show which direction is full, so the single sender would starve again when both are |
| `SO_TIMESTAMPING` for an event at the acknowledgement | A second kind of socket event. Polling at an eighth of a batch's age costs about 40 polls for a late batch |
| The budget as a parameter of each write | The handshake's reply also writes messages, and each of three hosts would have had to reset the budget with the connection |

TCP tells loss from delay, which a `PONG` could not. So delay now shrinks only that connection's batch, and only loss shrinks the shared
window. That alone treats both directions alike and keeps a fast peer out of the slow ones' way: the simulator's 15 replay tests and four of the
audit's scenarios passed with the first version.

The simulator's link then got a limited queue, with retransmission by timeout. 23 connections, 600 kB/s and a queue of 80 ms; each row adds to those above:

| Change | Dropped records | Seeds in which a connection was replaced |
| --- | --- | --- |
| The window never shrinks | 5,134-7,657 | 6 of 6 |
| The first version: it shrinks once for a lost batch, and grows by 1/32 | 1,811-3,021 | 2 of 6 |
| Growth of 1/64, and a batch is at most an equal part of the window | 1,384-1,707 | 0 of 6, and 1 of 24 |
| No change of the product: the queue drops by size, as `tbf` does, where it had dropped small records too | 54-1,144 | 6 of 24 |
| A batch must fit in the window, and each retransmission shrinks it | 26-858 | 0 of 24 |

Cutting the last fragment at the budget was wrong. With 12 and 96 daemons in two namespaces, 1,152 connections, 17 MB/s and a queue of
35 ms, three sessions delivered nothing for 5.8 s: by the arithmetic, a message of 32 KB can need three batches that are 2 s apart. A fragment may now
exceed the budget, as before.

| Final code | 0.2.0 | `ReplayScheduler` |
| --- | --- | --- |
| `pause-saturated.toml` shortened to 32 s, two cores of an idle machine without steal time: recovery in 3 seeds | 6.2, 7.3, 7.5 s | 4.0, 4.1, 4.7 s |
| The unchanged file on two cores of a busy machine, 2 seeds | 36 and 38 s, with violations | 7.2 and 7.6 s |
| 1,152 connections: drain, with about 15.8 s at full capacity; dropped packets | 16.3 s; 2,175 | 16.6 s; 1,769 and 2,015 |

The first two rows compare releases, so they include other changes. In one of the two runs of the last row, the checker reported an outage of 1 ms at
the start, 7 s before the fault. The audit's five replay scenarios pass, with drains at 89% or more of the possible speed. The fleet was not run again.

The 0 of 24 above was luck. Of 96 seeds, 4 replace a connection, which then reconnects. Halving the window when a batch is retransmitted after 600 ms, or growth of 1/128,
each gave 0 of 96, with 10% and 9% of the backlog left after 25 s, against 9%. Neither is applied: both slow the window's recovery on a large link, which was not measured.

## Open in 0.2.0

- A queue of only 10 to 20 packets still loses some. At 63% steady load and 600 kB of queue, one connection in a 35 s replay
  timed out, which the checker counts as 2 `stalled`. With both directions limited and 1.2 MB, 78 were lost and made again in the first 8 s.

## One limit for each connection

`ReplayScheduler` had become a second congestion controller, and a worse one than TCP's: bugs [115](bug-115-pacing-on-lossy-path.md),
[160](bug-160-paced-replay-on-a-longer-path.md), [200](bug-200-replay-on-lossy-path.md) and [210](bug-210-replay-after-delay-spikes.md) were all of a replay
that never caught up. `ReplayLimiter` replaces it. It has no state that connections share, no batches and no slow-start state.

**The wrong guess** was that only handshakes need protection, so that the limit could end after a few seconds. On a full link, established connections
also stop for over 5 s: 128 connections cannot each keep TCP's smallest window in a queue of 0.1 s.

The audit's scenarios, with 128 connections on 6.25 MB/s. Each cell is one run on a machine that other work overloaded, and counts deliveries that stopped for over 5 s:

| Option | `replay_deep` | `replay_pause` | `replay_shallow`, and its dropped packets |
| --- | --- | --- | --- |
| 0.4.0 | 0; last reconnect 1.9 s | 0 | 0; 449 |
| 1. Option 2 for 4 s, and then no limit | 0; 9.0 s | 24 | 39; 21,113 |
| 2. In flight at most 4 KiB and what TCP delivered in the last 1 s | 0; 3.4 s | 11 | 30; 22,817 |
| 3. Option 2, less 10 times the retransmitted bytes | | 6 | 15; 7,788 |
| 4. 600 ms. Above 4% loss only a minimum rate. New messages are free | 0; 2.8 s | 4 | 1; 16,973 |
| 5. A loss halves the 600 ms, and 25 segments double it. The minimum rate applies only behind a schedule | | 0 | 8; 4,129 |
| 6. 400 ms and 33 segments. The minimum rate always applies, smoothed over 4 s | | | 0 in three runs; about 3,550 |
| 7. Each selectively acknowledged segment counts as one MSS, and up to 6 losses in 100 ms count | | 3 | 9; 17,399 |
| 8. It counts as the mean segment. One loss in 100 ms counts, and three base round trips are never halved | | 0 | 0; 3,299 |

Option 7 failed because small segments counted as 9,000 bytes each, so nothing seemed to be in flight.

Six sessions drained a backlog after a cut of 7 s, beside six new plain TCP connections with the same bytes, through a packet relay with 2% loss in each
direction. The figure is TCP's mean time over the sessions' mean time, at 80 to 100 ms with BBR and MTU 1,500:

| Option | Ratio | Cause |
| --- | --- | --- |
| 6 | 0.52 | The cumulative acknowledgement waits behind each loss, so delivered bytes counted as in flight |
| 6 with selective acknowledgements | 0.74, and 0.69 without any limit | In these runs, the relay's packet limit also delayed acknowledgements |
| 7 | 0.08 | Random loss halved the window faster than segments doubled it. **No threshold on the loss ratio separated the two cases,** hence the base round trips |

The simulator's shallow queue, of 48 kB for 23 connections, set the remaining constants. Its TCP has no congestion window, and repeats a dropped burst all at once.

| Change to option 8 | Seeds in which a connection was replaced |
| --- | --- |
| None | 2 of 4 |
| Up to 4, or 8, losses in 100 ms count | 2 and 3 of 10. A record of 4 KiB never fitted into a queue that smaller ones kept full |
| Records of 1,400 bytes while the budget is small, and 2 losses | 2 of 10 |
| 67 segments for a doubling | 0 of 10, but a path with 5% loss drained too slowly |
| Six base round trips | 1 of 93 |
| The delay starts at 50 ms, not 100 ms | 0 of 93, but a lossy path drained at 0.65 times the rate without an outage |
| It never falls below 25 ms | 1 of 93 |
| The poll interval halves when a quarter of the window is unused | 1 of 93. The lossy path passes |
| Records of 1,024 bytes, and 3 losses (undone) | 3 of 93 |
| **Small segments do not count toward a doubling** | 0 of 93, and later 0 of 100 new seeds |

The last row was the cause, and the rows before it mostly changed which seed failed. The daemon acknowledged its peers' replays in many small segments, each of which
counted as delivered, so all its connections reached 400 ms at once. The first drop of nearly every failure was in the first 3 s, which should have shown that earlier.
The simulator reports a path's true minimum round trip, which a connection that starts in a full queue does not know.

Two more defects needed a rule each:

| Defect | Found by | Rule |
| --- | --- | --- |
| A session with little load, whose acknowledgements waited in a queue, needed up to 10 s for one message | `replay_isolation`, 3 of 3 seeds | At least 12 KiB/s |
| A path that was 400 ms longer after the outage drained in 120 s, where 0.4.0 needed under 15 s | A review, by a model | The halved delay includes twice the connection's own minimum round trip |

### Results

Each figure is one run. The drains precede the last rule, and the scenarios follow it. The drains have 2% loss, MTU 1,500, 10 MB and a link of 3 MB/s by default.

| Round trip and jitter, ms | Congestion control | Rate over that of plain TCP |
| --- | --- | --- |
| 2 + 10; 2 + 30; 20 + 20; 80 + 20 | BBR | 0.92; 0.83; 0.94; 0.97 |
| 2 + 2; 80 + 20 with 2 MB | CUBIC | 0.99; 0.99 |
| 2 + 2 with 60 MB at 30 MB/s; 80 + 20 with 40 MB at 100 MB/s, to a receiver of 0.4.0 | BBR, MTU 60,000 | 0.89; 1.62 |

| Scenario | Last reconnect: 0.4.0, now | Backlog gone: 0.4.0, now |
| --- | --- | --- |
| `replay_deep` | 1.9 s, 1.1 s | 19.3 s, 18.9 s |
| `replay_pause` | 1.0 s, 0.1 s | 19.1 s, 18.8 s |
| `replay_shallow` | 1.6 s, 1.1 s | 27.0 s, 28.4 s. It drops 1,339 packets, against 449 |

### Limits

- The 20 namespaces and the fleet were not run again. There, 2,160 minimum rates are 26 MB/s of a link's 60 MB/s.
- If the minimum rates together exceed a link, only TCP limits them, and handshakes can time out. So can they if a backlog fills a link for over 120 s.
- If a round trip rises by over 400 ms on a connection that already replays, its backlog shrinks at the minimum rate until the limit ends. `ReplayKnownIssueTest` has that case.

[congested-paths.md](congested-paths.md) has the changes of 0.5.1, which remove the last two limits.
