# Extending a handshake that advances

## Problem

In [a start of 2,400 daemons under full load](fleet.md#three-runs-of-40db56c), reconnects took up to 129 s, and one host never recovered.

## What the histories show

The suspects were `DialThrottle`, the admission slots, and stalled dialers that hold slots. None is the cause.

- The host that never recovered made 97% of its first connections within 12 s, like an ordinary one. Its 12 daemons then used 0.75 of four cores, so they did not wait for a CPU.
- It completed 450 of 1,200 operations a second, and lost about 30 connections a second for the whole run. Its tunnel could not carry the load, so packets waited for seconds.
- Its longest attempts took 5.27 s, which is the timeout. A first connection needs three or four round trips, and all of them had to fit into one `handshake_timeout`.

One machine shows two ways in which that timeout discards work:

1. With a round trip of 2 s, six daemons had no connection after 45 s.
2. Twelve restarted daemons of 200 peers shared one core with 24 busy loops. For 2,400 sessions, 1,427 ClientHellos expired in the queue and returned, and 711 resumptions were refused or cancelled.
   One that was served shortly before its expiry had 1.25 s left for the rest.

## Decision

An attempt that advances in the second half of its timeout gets 90% more time, once. So it still ends within 10 s, and at most 7 s after the peer's last sign of life.
A ClientHello in a queue does not advance, so the acceptor sends a notice of 8 bytes.

| | Before | After |
| --- | --- | --- |
| Round trip of 2 s, until all are connected | Over 45 s | 7.3 s |
| The starved core, until all are connected | 14.9 s | 12.1 s |
| Connections of the whole cluster in that time, address probes included | 15,357 | 13,606 |

Each pair ran at the same time, once. The connectors used 3.15 CPU-s and had a third of the core, so with the boot 10.3 s is the floor.
A later pair, with the changes of [startup-pacing.md](startup-pacing.md) too, had 9.8 s before and 11.7 s after, with a floor of 10.6 s. The two ran on different cores of a busy machine.
So **a gain on a starved core is not established**, only that the time stays within a fifth of what the handshakes' CPU time requires.

| Rejected | Why |
| --- | --- |
| A retry delay for a ClientHello that has waited | It costs another connection and another key share |
| Waiting longer once TCP has acknowledged the ClientHello | The kernel also does that for a paused process |
| A longer `handshake_timeout` | A dial into an outage would delay the reconnect after it |
| Time slices of 20 ms for the connector, for warmer caches | 3.27 CPU-s against 3.15 |

A link whose steady load exceeds its capacity still breaks P3.
