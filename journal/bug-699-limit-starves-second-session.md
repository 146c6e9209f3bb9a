# Bug 699: max_requests starves a tenant's other sessions

Found by a tester of 0.5.0, a model. Beside a batch of plain messages, a second session of the same tenant waited for 36 s, and the daemon became `stalled`.

**Cause.** `TenantQuota` woke its oldest waiter, but gave the room to whoever asked first. That was always the session that had just released a request.

**Fix.** A plain message gets the last room only if no other session has waited longer. At first that applied to all room, which caused bug 757. In the simulator, the second session's p99 fell from 34,385 to 566 ms.

**Cost.** While several sessions wait, each message needs a wakeup. A call never waits, so it can still take room before a waiting plain message.

**Test.** `TenantIsolationTest.SessionsOfATenantTakeTurnsAtMaxRequests`.
