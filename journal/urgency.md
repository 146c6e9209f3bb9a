# Which connections are made at once

## Problem

After `drop_connections`, 3,900 sessions redialed within 150 ms. Each is cheap, but together they saturated the machine, and the p99 of
all writes in that second rose from 1.3 to 12-14 ms. `DialPacer` spaced the dials of one process, and most processes had only ten.
Reopenings after a reset and first connections were not paced at all.

## The rule

What a message waits for starts at once. Everything else starts at a random time ([sessions.md](../docs/internals/sessions.md#dials)).

`storm` with `drop_connections` and `mark_down_reset` 3 s apart, on 32 idle vCPUs. One run each, with a switch for the change. Cells are the
p99 of the fault's second in ms, `replication`; `peak`. Quiet seconds had 1.3 to 2.6; 2.1 to 4.2.

| Variant | Steal | `drop_connections` | `mark_down_reset` | All connected, s |
| --- | --- | --- | --- | --- |
| No spreading | 0.8% | 12.8; 30.9 | 10.0; 24.1 | 0.16, 0.09 |
| Spreading, with urgent dials on the connector | 0.3% | 5.0; 8.9 | 4.1; 5.6 | 1.4, 1.6 |
| Spreading, with urgent dials on the calling thread (chosen) | 1.4% | 5.2; 22.0 | 5.2; 13.1 | 1.4, 1.6 |

The gain is the spreading. Dialing on the calling thread showed none, and may cost the busiest daemon. The last two rows also differ in the
reset's second, which has no dials, so one run cannot separate that from the steal. It stays because the connector runs as `SCHED_BATCH`, and
may be in a TLS step.

## Restarts: the target of 5 ms is missed

`crash` shortened to 8 s and one restart of 20 daemons. The p99 is that of the writes that involve no crashed daemon, over the run.

| Variant | Steal | p99, ms | In the crash's second | In the restart's | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| Up to 3 TLS threads from 4 waiting steps | 2.7% | 22.5; 113 | 16; 86 | 59; 164 | 1.6 |
| No TLS threads (what a daemon now has) | 0.9% | 14.4; 134 | 20; 21 | 37; 193 | 1.5 |
| Every TLS step on a `SCHED_IDLE` thread (not kept) | 0.5% | 11.5; 86 | 24; 26 | 26; 122 | 2.7 |

An earlier series, with 3 to 13% steal, had 27.8; 155 without spreading, 26.2; 294 with it, and 17.3; 176 with a yield after each step and idle dials
slowed by the wait for a CPU. All peers saw the crashed daemons down after 115 to 157 ms.

In the profile, handshakes take 11 to 15 cores from 0.1 to 0.7 s after the restart, beside 23 for the load. Spreading cannot remove that: at this traffic
most sessions have a message within a second, and postponing those would delay writes that fail over to the restarted daemon. `SCHED_IDLE` gives
too little for its risk: an unprivileged thread cannot leave it, and could starve while it holds the authenticator's mutex.

`storm-overlap` had no violation, and healthy writes waited up to 2.6 s (steal 0.1%), against a target of 1 s. `storm-full` had no violation, a cold start
of 33 s and a recovery from the restart of 7.3 s (steal 0.8%), against 20 and 5 s. Its cold start took 950 CPU-s, which is 30 s of 32 cores, so only
[cheaper handshakes](handshake-cost.md) can shorten it.

A later profile of `failover`, shortened in the same way, had 9.4 CPU-s of handshakes for 3,900 sessions. They took 11 to 13 cores for 0.4 s, with 2 to 3 cores idle, and
then fell off over 1 s. Half of that work is thus done in the first 0.4 s, which is about the share of sessions that have a message by then. The restart's second had a p99 of 75 to 113 ms, and
37 to 103 ms between healthy daemons. A `peak` daemon needs a whole core, so probably any time that it shares one with a handshake becomes backlog.

One later run of each at 96acd03 was worse, with 0.8 to 1.5% steal. The restart's second had 197 and 189 ms in `failover`, and 294 and 327 ms in `crash`, against 88 and 126 at 87865ae.
`storm-full` with only its restart had no violation, a cold start of 37 s and a recovery of 9.1 s. The runs did not alternate, so a slower machine is not excluded. Name probes and the longer
backoff after an exit are the other suspects.

Not built: a restarted daemon that finishes its handshakes before it boots. Over 2 s they would take 5 cores and not 13, but every restart would take 2 s longer,
and writes without failover would wait for that.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| When may a message have been lost in flight? | TCP has unacknowledged bytes (`SIOCOUTQ`, which survives a reset, unlike `tcpi_unacked`), or the peer was silent | Any unconfirmed message. Acks are piggybacked, so the last reply of nearly every session is unconfirmed, and nearly every redial would be urgent. Prompt acks would cost a packet for each write on a cold session |
| And a message that TCP has delivered, but that the peer or a proxy has dropped? | The redial starts within the time since the last write, so that message's wait at most doubles. The ages are themselves random, so this adds no burst | Ignoring it: such a message would wait 2 s |
| Who dials an idle session? | The controller in the first three quarters of the window, the follower in the last | Both in the whole window: twice the initial rate, and crossing certificate handshakes |
| How long is the window? | 10 ms for each peer, up to 2 s | Always 2 s: monitors and small programs have nothing to spread, and would only start later |
| Crash detection | Observers redial within 25 ms, unless they have aborted the connection themselves | At once: a storm would start with 640 dials in one instant |
| Clients | Always at once, because their peer cannot dial for its replies | |

A close before the acceptor's first byte is not reported as a refusal: a healthy acceptor does that to the loser of two crossing
resumptions, before its join, and when its slots are full.

## Bugs on the way

| Bug | Found by | Fix |
| --- | --- | --- |
| A rebind's idle dial was not expedited once the old connection had failed | The simulator's urgency check, seed 1446 | A lost connection reschedules the dial |
| A refused send on a new session waited for an idle dial | The simulator's isolation check | A refusal counts as a waiting message |
| A half-open handshake kept a spare connection unused for 5 s, and the dead spare then took 5 s more | The simulator, 1 of 20,000 seeds | A tick uses the spare beside a handshake, and never an expired one |
| A message in a first flight did not start the wait for the peer, so a silent loss went unnoticed for 20 s | The simulator, 1 of 1,000,000 seeds | `RESUME` starts it |
| When first dials crossed, the follower reported an outage | An audit run | The controller closes a replaced connection after the follower's `RESUME` |

## A replaced process's next incarnation

A process that the map has replaced takes a new incarnation, which is never committed, and sent it in `RESTART`. A peer that read it
before the map's update refused the successor permanently. Delaying `RESTART` until the join would not protect against a 0.2.0
sender, which is just what an upgrade replaces. So the receiver ignores the number, and for 0.2.0 receivers the sender names only the
ended incarnation plus 1.
