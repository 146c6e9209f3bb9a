# Bug 705: with large writes on saturated cores, healthy pairs get no delivery (open)

Found by the audit's `replication-4m-60` on 8 cores, in 0.5.0 and 0.4.0. 60 daemons write 4 MiB as fast as they are admitted, and each primary forwards to two replicas.
The runs below had 5 cores, on which 36 daemons pass with a longest gap of 4.4 s.

**Cause.** A daemon's loop receives about 8 messages a second, so a message's normal wait exceeds the 500 ms after which an account counts as stalled. A dump of the budgets every 4 s showed this cycle:

1. The `DelayLimiter` of the forwards' channel cuts the send limit to its floor of two messages, and 30 forwards wait. Meanwhile the replicas' inboxes on that channel are nearly empty.
2. The deferred forwards, up to 280 MiB, pause their clients' channels. Over 90% of the ticks of stalled accounts were for such a pause.
3. A stalled account does not count toward the active limit, and a channel without progress doubles its limit. Both rules keep stuck peers from blocking healthy ones. So each client admits further writes, until it has one for nearly every peer.
4. Those writes take the CPU from the forwards, whose delay keeps their limit at the floor.

Even in perfect order, one write for each of 59 peers takes 22 s at this rate. So the clients must accept fewer, and that needs a way to tell an overloaded cluster from many stuck peers.

**Attempts, none kept.** One run each. The limit for a gap is 10 s.

| Change | Longest gap, s | Completed writes | Failed writes |
| --- | ---: | ---: | ---: |
| None, before the new admission signal (two runs) | 36; not recorded | 6,861; 9,764 | 1,056; 261 |
| None, with it | 38 | 7,021 | 2,782 |
| A wait for credit at a ready peer counts as progress, and an inbox serves higher channels first | 35 | 7,838 | 31 |
| Deferred messages pass the delay limit | 34 | 7,263 | 3,279 |
| That, and an inbox serves higher channels first | 29 | 10,842 | 997 |
| A sender with an overloaded higher channel queues at most 26 MiB on a lower one, stalled bytes included | 20 | 8,391 | 0 |
| That, with the two changes of the row above it | 13 | 8,215 | 0 |
| A sender with an overloaded higher channel admits nothing large beside 8 MiB of stalled bytes | 18 | 7,353 | 0 |

The last three confirm the cause: no healthy peer counts as stuck any more. The session simulator's tests pass with the last one. But by reading, one peer that pauses during such an overload would keep large messages
from healthy peers for up to 10 s, and a client that forwards nothing has no such signal. A complete fix needs the primary to say that it has paused a channel for an overload, and not for a stuck replica.

Wrong guesses: TCP's memory limit (the sockets held a tenth of it, and dropped nothing), and the wait for credit (see step 2).

**Test.** `LargeWriteKnownIssueTest.AcceptedWritesCompleteWithinTenSeconds` is the expected failure, in the session simulator.
