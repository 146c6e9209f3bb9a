# Bug 698: a killed client keeps its tenant's max_requests

Found by a tester of 0.5.0, a model. After two clients were killed during large reads, their successor had 82 to 100% of its calls rejected, still after 45 s.

**Cause.** A deferred reply pauses its request's channel. The dead session's undispatched calls stayed charged until `session_timeout`, because only a shortage of memory evicts a client.

**Fix.** Once a client of a tenant with limits has had no connection for 0.75 s, the daemon drops the messages that it cannot dispatch. They are unconfirmed, so a client that returns replays them, as after a revocation.
That frees their memory too, which ends the part of [bug 700](open-overload-bugs.md) in which the clients are dead.

| Rejected by reasoning | Why |
| --- | --- |
| Evict the session when its tenant reaches a limit | A short outage of a healthy client would end its session |
| End the charge, and keep the messages | They would hold memory outside `max_request_bytes` |

**Cost.** After such an outage, those messages cross the network again, and count twice in the tenant's `messages_received`.

**Tests.** `TenantIsolationTest.KilledClientsKeepNoneOfMaxRequests` and `KilledClientsOfSuspendedTenantsLeaveMemoryForAnother`. `TenantLimitTest.ClientThatReturnsReplaysTheMessagesThatHadWaited` shows the replay.
