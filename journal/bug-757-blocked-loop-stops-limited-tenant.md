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

**Open.** If one message reaches the limit, as with `max_requests` 1, the reservation is the whole limit. The other shards then wait for the blocked one, as they do if it has an admitted message.
`TenantQuotaKnownIssueTest.BlockedWaiterLeavesASingleRequestToOthers` is the expected failure.

**Tests.** `TenantQuotaTest.BlockedWaitersReserveOnlyOneRequest`, and `LastRequestIsReservedForTheOldestWaiter` for the turns.
