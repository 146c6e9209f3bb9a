# Bug 829: one slow upload stops its tenant's other sessions

Found by a tester, a model, as a regression from the fix of [bug 700](bug-700-waiting-messages-escape-limits.md). While one client sent 16 MiB at 2 MB/s, another client of its tenant had a gap of 11 s.

**Cause.** An announced message counted in `credit_quota` until its last byte, unless its transfer stalled.

**Fix.** A transfer counts for only two ticks. If the message then has to wait at its arrival, it counts again, so no further credit follows. The script's gap is 0.3 s.
A `max_requests` from 1 to 15 now allows 16 transfers.

**Rejected by reasoning.** If a session with one slow transfer were never counted again, all sessions on slow paths would get credit together, which is bug 700.

**Cost.** On slow paths, the tenant's memory can grow by its limit for each half second that a transfer takes. Each slow sender of a message as large as the limit still delays the others by up to half a second.

**Tests.** `TenantCreditTest.SlowTransferKeepsNoCreditFromOtherSessions` and `SlowMessageCountsAgainWhileItWaits`.
