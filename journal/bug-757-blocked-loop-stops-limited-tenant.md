# Bug 757: a blocked application loop stops a limited tenant's sessions on every other shard

Found by a tester, a model, as a regression from the fix of bug 699. While a handler blocked one shard for 5 s, a tenant at `max_requests` got 16 messages through another shard instead of 962.

**Cause.** `TenantQuota` gave room only to its oldest waiter. That one retries on its own shard's thread, and an application loop has no standby thread.

**Fix.** Only the last room is reserved for the oldest waiter, which suffices for turns. Another session is admitted if the limits are not reached afterwards. A wakeup goes to the oldest waiter that has none pending.
The script now gets 962 messages, with a longest gap of 5 ms.

| Option, none built but the last | Why not |
| --- | --- |
| Reserve a request for each earlier waiter, or charge a waiter when it is woken | 16 sessions on the blocked shard take a whole limit of 16 |
| Skip a waiter that has not retried for some time | A slow loop limits the others to one message for each of its rounds, or its own sessions starve |
| Reserve only the last room | Chosen |

**A limit of one message.** With `max_requests` 1, the reservation was still the whole limit. It now ends once the waiters' ticks have seen it unused for 100 ms, and returns with that waiter's next attempt.
The timeout doubles with each missed turn, up to 6.4 s, so the sessions of a slow loop do not starve. All other waiters are then woken, so a blocked loop costs two timeouts whatever its session count.

A message that is already admitted keeps counting while its loop is blocked. That is the limit's meaning.

**Tests.** `TenantQuotaTest.BlockedWaitersReserveOnlyOneRequest`, and `LastRequestIsReservedForTheOldestWaiter` for the turns. `TenantQuotaReservationTest` has the limit of one message, and `TenantShareTest.WaiterOfABlockedLoopLeavesASingleRequestToAnotherShard` runs it on two application loops. It replaces an expected failure that asked for the room at the first attempt, which no rule with turns can give.
