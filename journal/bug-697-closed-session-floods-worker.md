# Bug 697: a closed session puts its whole inbox before the worker

Found by a tester of 0.5.0, a model. A client closed its session with 27,000 plain messages unconfirmed, and another tenant's calls then took 27 s instead of 15 ms.

**Cause.** An ended session's plain messages bypassed the request scheduler, and also the tenant's `max_requests`. Its calls asked for room, but took no ticket, and the session no longer counted as a second client.

**Fix.** Every request of an ended session needs room and takes a ticket. The first that finds none ends the dispatch, as a paused channel or a closed deferral gate already did. A message that waits for its tenant's limits does so too.
The remaining messages are unconfirmed, so the client's reset notice lists them.

Letting the ended session wait for its turns was rejected by reasoning. Its `on_reset`, and the release of its memory, would wait for the whole backlog. It could not be evicted meanwhile, and would not count toward `max_sessions`.

**Cost.** A client that closes without `flush` can have fewer of its messages dispatched, if the daemon has workers and another client. No promise covered those messages.

**Tests.** `TenantIsolationTest.BacklogOfAClosedSessionDelaysNoOtherTenant`, whose p99 was 9,442 ms, and `ClosedSessionDoesNotPassMaxRequests`.
