# Bug 865: a paused or killed peer delayed the healthy peers of a waiting sender

Found by a tester, a model. A regression from the fix of [bug 693](bug-693-send-wait-queues-a-minute.md).

**Symptom.** One Python thread sends each record to two receivers, and one of them stops. The other waited for 3 to 4.5 s, against 0.06 s with release 0.5.0.

**Cause.** The waiters' limit treated a stopped process like a stalled worker: it grew late, and at half the peer's rate. After the pause, the sender also waited for the whole backlog.

**Fix.** A peer is probed while a sender waits for a backlog that does not move. It counts as stopped after 0.4 s and a round trip without an answer, or without a connection.

| The sender | While the peer is stopped | Afterwards |
| --- | --- | --- |
| Was waiting for that peer's moving queue | It keeps that queue's rate, so the backlog is about as long as the pause | It gets four fifths of the peer's rate until that backlog has drained |
| Was not waiting | Only the memory limits apply, as for `send` | The same |

The tester's script now measures 0.7 to 0.9 s beside the paused peer, and at most 0.2 s beside the killed one.

**Rejected, by reasoning.** Exempting every waiter would let a pause of 0.5 s fill the memory limits, which is bug 693's minute.

**Cost.** A loop that is faster than its peer needs five times the backlog's duration to get short waits again. For one that starts while its peer is stopped or not yet connected, that backlog is what the memory limits allow.
A round trip of over 0.4 s that a proxy hides from TCP can look like a stop. A running peer whose worker has stalled still slows the thread, and so its other peers.

**Tests.** The three tests of `SendWaitTest` with a paused peer fail without the fix. `DistantPeerDoesNotCountAsStopped` checks long round trips.
