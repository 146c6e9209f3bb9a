# Watermarks, stuck peers and admission

## Problem

With [a reserve for each channel](channel-classes.md), one paused replica stopped a primary's other writes for its whole pause with 352 of
1,024 MiB in use, 16 killed readers stopped large replies for 290 s, and `client-write-4m` queued for 12 to 34 s.
[Sessions](../docs/internals/sessions.md#memory) has the rules that replace it.

## Options

Compared by reasoning, unless a figure is given.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Deadlock | A watermark on the sum of the channels up to c. It admits more, but idle credit of channel c + 1 then sits in that channel's own headroom | One total against each channel's watermark. Idle credit is allocated like a message of channel 0 |
| Peers that stop at once | Watermarks alone: the first 100 ms after a pause fill the pool, which 0.2.0 survived. Half of the free pool for each channel: four busy channels put 80% at risk, and 4 of 6 stuck-peer scenarios failed | Half for all channels together. That took the failures to 1 of 6 |
| Peers that stop in turn | A window of half of the pool: 40 peers with 16 MiB messages would need 1 GiB | All large windows together stay below 1/7 of the limit |
| Guaranteed shares | 256 MiB: stuck daemons could then hold only 55% before a healthy peer is refused | 32 MiB, and 218 KiB of standing bytes from the pool |
| A handler's reply at the limit | Refuse it: a 0.2.0 handler would lose it | The handler does not run until one maximum-size message fits |
| Delay | A fixed 64 MiB: one slow link would block all others. Throughput times 1 s at all times: a handler that takes 2 s would shrink it to nothing, and requests that are held forever would be admitted at the floor's rate | Little's law, only after evidence of a shared queue |
| A paused sender's credit | Wait for `connection_timeout`: 13 senders of 64 MiB fill the inbox for 6 s | Close its connection while memory is short. It needs no new frame, so it works with 0.2.0 |

The probe did not go away. A waiter is still pinged, because memory that a stalled holder leaves must not go to a peer that stopped with
it. The budget's three timestamps and the timer for a `PONG` did. `memory_budget.cc` went from 294 to about 150 lines, but the accounts,
the gate and the delay limit are new files, and the whole is about twice as long.

Three quarters cannot hold for every size: four messages of 64 MiB and four of 4 MiB are 272 MiB, and the headroom needs all of them.

## Wrong guesses

| Guess | Evidence | Fix |
| --- | --- | --- |
| A session may queue for its second message | 100 clients with two held writes of 4 MiB took 764 MiB, and the healthy client waited 22 s | One turn for each account: 0.6 s |
| All capacity is in progress | A large message waited 1.2 s for unused credit, its own included: 4 of 60,000 seeds | Only what messages need counts: 0 of 60,000 |
| One FIFO queue is fair | 900 clients that retry rejected writes made paced healthy clients wait 2.7 to 5.4 s, against 0.4 s | Three queues, by the last answer |
| A peer is stuck after 1 s by the tick | That is up to 1.25 s. 39 of about 400 primary scenarios exceeded 1 s | Three ticks, and faster eviction: 3 of 500 |
| A stuck client is evicted only if another session waits for memory | A worker that was blocked on that client never reached the other requests | A blocked worker counts |
| Stalled accounts need not count toward the delay limit | With 36 daemons on one core everything stalled, so admission never stopped: 620 MiB in each send queue | They count while their peers answer |
| One late message is evidence of a queue | The messages that a pause had delayed took the limit to its floor, and then one request passed in 750 ms | Slow messages for 250 ms, without rejected ones |
| A session with only a refused send is idle | Its dead connection went unnoticed for 20 s: 1 of 50,000 seeds | It waits for its peer |
| Evidence of a queue comes soon enough | At over 10 times the capacity, no message finished before each daemon had admitted 700 MiB, and goodput fell to under 10% | A burst limit that follows throughput. On 4 shared cores: 120 to 270 writes/s, from 1 to 38 on 8 |
| A burst that one account does not move is stalled | The first account of each tick doubled the burst limit, which was gone within 1.5 s | 450 ms without progress of any account |
| Held requests may count toward the delay limit | With replicas that paused in turn, they kept it closed, and a healthy client waited 6.5 s | If nothing moves, the limit rises |
| A replica is probed once a message waits for it | One whose queue was empty was found a second later than the others: 71 of 1,000,000 seeds | Recent targets are probed under pressure, and a reported pause counts despite writes |
| Held calls may leave the window once it has stalled | A client with writes for healthy and stuck replicas filled it again and again, and waited 2 to 3 s | A call leaves it as soon as a later one is answered |
| A stall may raise the delay limit to the burst limit | At the floor, 450 ms often pass without progress. On 6 cores at 12 times the capacity, queues reached 680 MiB, goodput fell to 12 to 39 writes/s, and p99 was 26 s | Only to twice what is queued, and late ticks are no stall: 215 to 462 writes/s, p99 2.6 to 3.2 s |

## The target delay

`client-write-4m` at 3 times its rate, one run each on a busy 32-core machine. Times are from a client's `send` to the confirmation, after the first 9 s.

| Target above the base, and growth for each timely message | Median | p90 | p99 |
| --- | --- | --- | --- |
| 500 ms, a half | 0.47 s | 1.0 s | 1.6 to 2.0 s |
| **250 ms, a quarter** | 0.27 s | 0.65 s | 1.2 to 1.6 s |

Before the last row of the table above, one run each on that machine while other work used part of it:

| Rate | Writes/s in each 5 s | p99 of admitted writes, with up to 0.5 s in the generator | Largest daemon |
| --- | --- | --- | --- |
| 0.5 | 734 to 766 | 0.02 s | 50 MiB |
| 1 | 1,429 to 1,522 | 0.91 s | 196 MiB |
| 3 | 2,078, 2,106, 1,968, 1,412 | 1.54 s | 245 MiB |

With 100 of 200 peers paused, the longest gap of the others was 709 ms at 16 MiB and 429 ms at 64 MiB. In a profile of `mesh.toml`, the functions
of the budget and of payload allocation take about 1% of the samples, of which the delay samples take 0.2%.

## Limits

- At 12 times the capacity, the first 5 s have 50 to 60% of the peak goodput, and one of two runs had a stall of over 10 s.
- A worker that takes over 300 ms for each request looks like a stuck one, so only the active limit bounds its queue.
- If large messages become more than 500 ms slower without a queue, throughput falls for about 10 s until that delay is the base. If rare
  fast messages keep lowering the base, that can repeat every 40 s.
- Each peer that stops is a gap of its own.
- Random seeds do not catch the loss of the guaranteed share, a late abandonment or a gate that closes its own channel. Their mutations name the tests that do.
- A new session cannot be told from a rejected client that retries on a new session, so its first large request queues with those.

## The rules of 0.3.0 with their constants

[Keeping P3's second](isolation-bound.md) later changed the timeouts and the three quarters.
The manual gives these rules without most of their numbers. Figures are for a limit of 1 GiB.

Unless memory is short, a call that a later one has overtaken does not count toward a window. Shares and standing bytes are a quarter as large on channels 4-7, and shrink in proportion above 200 sessions. With few sessions, a share is at least 4 KiB or the standing bytes.

An account with a full window waits for its own messages. Any other waits in its channel's queue, for one message at a time:

1. Higher channels are served first. In the inboxes, sessions whose last request got a reply, a rejection or neither have a FIFO queue
   each, and the three take turns.
2. A waiter's peer gets a `PING` at once and at each tick. It is skipped while no frame has followed, or the `PONG` says that its channel is paused
   or that a handler has run for 1 s. While any account waits, each peer that got a large message in the last 2 s is probed too.
3. A holder stops counting as active after three ticks without progress, or two if its peer does not answer (one for a client). If it holds calls and its
   peer answers, they also stop counting toward its window, so later calls can pass them.
4. A message that cannot fit beside the stalled holders is skipped: at once if their peers do not answer, and otherwise after 10 s.
5. Memory for a refused send is held for 50 to 300 ms after `on_writable` is queued. If no retry comes, all waiters of that channel get
   `on_writable`, and only those that retry keep their position.

For example, 100 of 200 peers pause while 392 MiB is in flight to them. Within 750 ms it no longer counts as active, the paused waiters
have missed a `PING`, and the healthy peers take turns in half of the rest.

Deferred messages count toward the send limit. While some exist above a channel and more than its watermark is in use, its messages
are not dispatched. Up to one maximum-size deferred message, the limit itself applies. While memory is short, neither are those of a client that does not answer.

A partly received message survives a reconnect. It is discarded, and later replayed, once its peer is disconnected and silent for 3 s, or
for 500 ms while memory is short.

### Admission

While 8 or more accounts of a channel hold large messages, they may queue 64 MiB, or what is released in the base delay plus 1 s. So an
overload queues little before it is noticed. If none of them moves for 450 ms, this and the limit below rise to twice what is queued.

Each channel of a limit measures how long accounts hold the messages above their standing bytes. The base delay is the lowest of the
last 10 to 20 s. A message is late if it takes 500 ms longer. Rejected requests do not count.

| Event | The channel's limit on queued bytes |
| --- | --- |
| A late message, after 250 ms of messages that all took 100 ms over the base | Falls to what is released in the base delay plus 250 ms, and at least 8 MiB |
| A message within 250 ms of the base | Grows by a quarter of its size. Within 100 ms, and 500 ms after the last late one, at least to what is queued |
| 2 s without a decrease | Doubles |
| Late messages for 5 s at 8 MiB, with a short queue | Grows again, because that delay becomes the base |
