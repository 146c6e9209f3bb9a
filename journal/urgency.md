# Which connections are made at once

## Problem

After `drop_connections`, 3,900 sessions redialed within 150 ms. Each is cheap, but together they saturated the machine, and the p99 of
all writes in that second rose from 1.3 to 12-14 ms. `DialPacer` spaced the dials of one process, and most processes had only ten.
Reopenings after a reset and first connections were not paced at all.

## The rule

What a message waits for starts at once. Everything else starts at a random time ([sessions.md](../docs/internals/sessions.md#dials)).

RESULTS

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
| When first dials crossed, the follower reported an outage | An audit run | The controller closes a replaced connection after the follower's `RESUME` |

## A replaced process's next incarnation

A process that the map has replaced takes a new incarnation, which is never committed, and sent it in `RESTART`. A peer that read it
before the map's update refused the successor permanently. Delaying `RESTART` until the join would not protect against a 0.2.0
sender, which is just what an upgrade replaces. So the receiver ignores the number, and for 0.2.0 receivers the sender names only the
ended incarnation plus 1.
