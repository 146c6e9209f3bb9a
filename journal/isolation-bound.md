# Keeping P3's second

## Problem

With [watermarks](watermarks.md), a peer was stuck 0.75 to 1 s after its last progress, and the recovery came on top of that.

| Case | Wait of a healthy client |
| --- | --- |
| Dying readers, 4 of 1,000,000 seeds | 1.15 s |
| One session writes to stuck and healthy replicas (the audit's `replication`) | 1.1 to 1.7 s |
| 900 stuck clients retry writes of 4 MiB | 1.07 and 1.22 s, against 0.06 |
| 20 clients read no reply of a FIFO worker | 18 s |

The three quarters held only for the default sizes, and only with the refused message counted in.

## Changes

A send fails, and a client that answers is evicted, no sooner than before: after 750 ms. What only lets other work pass comes earlier.

| Change | Gain |
| --- | --- |
| Ticks 50 ms apart while something waits for memory, and timeouts in place of tick counts. A deferred call ends its source's pause after 250 ms | Together: dying readers at most 0.8 s in the simulator, and `replication` 0.5 s |
| Replicas that are likely targets are probed every 100 ms | Stuck replicas in the simulator: from 1.0 s to 0.9 s at most |
| Only stalled bytes end the exemption of overtaken calls. Saturating retries had kept memory short with active ones | Mixed writes: from 1.15 s to 1.0 s at most |
| Stalled bytes that prompt messages pass are no burst, and new sessions queue apart | Retries on new sessions: 0.81 s on a busy machine, but still 1.22 s with six cases at once |
| A rejection ends what a stall added to the burst limit, and rejected sessions give no delay samples. Retries had kept 350 MiB in transit | 0.13 and 0.28 s on that busy machine |
| A request that calls a stalled peer leaves its session's request limit, and after 500 ms its window | Writes of 16 MiB that alternate between stuck and healthy replicas: from one reply in 500 ms to the full rate |
| Overtaken calls do not shrink their own window | The same beside 146 MiB of accepted writes: from 12 replies of 40 to at least 38 |
| Within 750 ms of an eviction, a client that has confirmed nothing for 750 ms needs no timeout of its own | A Python worker, 20 clients with 100 reads of 16 MiB each: 3.5 s, against 10.2 s if they all read |

The simulator's figures include up to 100 ms between its observations. It now has mixed writes and unread replies.

The early eviction applies only while others wait, to a client that has never confirmed a message of that channel, has deferred ones and is paused,
or has a quarter of the limit deferred. At first any deferred message sufficed. But the time since a client's last confirmation includes its wait for
memory, so a healthy reader with a round trip of 300 ms was evicted beside clients that stopped. Starting that time at its next request did not help:
it was still evicted in 15 of 40 runs.
One that is paused or does not answer costs a round trip. One that runs and merely confirms nothing cannot be known before its first reply, so it costs
100 to 150 ms if it asks for the whole limit, which is less than sending that much takes.

## Rejected

| Option | Reason |
| --- | --- |
| A lower stuck timeout | More `unavailable` and evictions for peers that wait for a CPU |
| Short ticks at all times | Idle cost |
| Short ticks and probes under overload too | `client-write-4m` at 3 times its rate completed 18,300 and 18,700 writes, against 19,500 and 20,500. Ticks are now 125 ms apart once a delay limit is active |
| Held requests stall after 250 ms | The one message that each stall admits counted as progress, so the burst limit never rose |
| `reply` fails at once | Programs that ignore its result would lose replies |
| A slow start of requests in progress | It delays programs that collect a batch, and 1,000 clients with one request each still fill the limit |

## Three quarters

Three quarters, a hard send limit and the channel rule cannot all hold for the configurations that 0.2.0 accepts. With a maximum of 0.47 of the
limit, two daemons stop with 0.3 each, and a healthy peer's message then needs 1.07. The defaults need 272 MiB for one message of each channel, and a
quarter is 256.

So the hard limit gave way, by the least amount. Only if stalled accounts keep a message out, and hold less than three quarters, does it pass its
watermark. The higher channels keep one message each above it. The excess is at most 49 MiB with the defaults, and a quarter of the limit with the largest
maxima. The inbox limit stays hard, because an application that is merely slow would reach the excess.

## Requests that wait for accepted writes: a transfer, reverted

Such a request holds inbox memory that nothing can take back. The table has a healthy client's longest wait in a pause of 10 s, from single runs on a busy machine.
Each paused replica gets one write. The send limit is 1 GiB. "Before" is from earlier runs with the same limits.

| Inbox, paused replicas, write | Before | With the transfer | And probes of idle daemons |
| --- | --- | --- | --- |
| 1 GiB, 8, 64 MiB; one is the client's own | 8.1 s | 1.1 s | 1.2 s |
| 256 MiB, 20, 16 MiB | 9.5 s | 4.1 s | 0.6 s |
| 128 MiB, 20, 8 MiB | 9.5 s | 4.2 s | 1.0 s |
| 128 MiB, 40, 8 MiB | | 9.6 s | 1.4 s |
| 1 GiB, 40, 16 MiB | | 1.4 s | 0.5 s |
| 1 GiB, 11, 64 MiB | | 2.2 s | 0.5 s |

The inbox transfers the charge for stalled bytes to the send limit, so the sum of the limits holds even if the application copies the payload.
It transfers only until both have the same room: with equal limits, moving all of it would fill the send limit at half of the three quarters.
Those bytes also count only half when the inbox decides whether stalled requests fill their session's window.

The transfer alone admitted the requests in rounds of 500 ms, because an idle replica was not probed and so accepted its first write.
Under overload idle daemons are still not probed, for the cost measured above.

**The transfer (c729d64, 594f00a) was reverted,** so the column "Before" holds. It passed its own tests and 76,000 seeds, but the audit and a larger sweep found three faults:

- `update_transfer` ran only when the inbox served its waiters, so a charge stayed in the send limit after the stall. Five runs of `cluster` and `detection` never drained.
- `overload --seed 1` measured 9.25 MB in an inbox of 8.39.
- Session seed 765710 evicted a client without cause.

[Backlogs](backlogs.md) has what replaced it, without a transfer. Counting a shared payload once would also remove the first limit below.

## Limits

- Even with the transfer, a request and its forward count twice. Channel 0's two watermarks therefore end the transfer at half of their sum less one message: by calculation at 720 MiB with the
  defaults, and at 440 MiB with an inbox of 128 MiB. That is below three quarters, and breaks P3. If the forward is a copy, the two limits hold no more.
  If it shares the payload, it could count once. That needs a link from each queued message to its request, which was not built.
- A slow client can be evicted early during its first reply, or with a quarter of the limit deferred.
- A `send_or_defer` that waits for a stuck peer still pauses its source's channel.
