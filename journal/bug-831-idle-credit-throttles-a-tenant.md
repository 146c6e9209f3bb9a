# Bug 831: the unused credit of other sessions throttles a tenant's stream

Found by a tester, a model, as a regression from the fix of [bug 700](bug-700-waiting-messages-escape-limits.md). Beside 20 sessions that each sent 1 MiB twice a second, a stream on a path of 10 ms fell by a factor of 2.7 to 8.

**Cause.** Those sessions kept the credit for their next message, and so used up the tenant's allowance for spare credit. A receiver cannot take credit back.

**Fix.** A sender that has several messages queued may use a second allowance of the same size. It takes at most as much as it leaves free, so further streams get a part.

**Rejected by reasoning.** That rule alone would give the stream no more than each idle session. Unbounded credit while no message waits would bring bug 700 back at the worker's first stall.

**Cost.** A tenant can hold about three times `max_request_bytes` at the start of a flood.

**Tests.** `TenantCreditTest.StreamGetsCreditBesideTheUnusedCreditOfOtherSessions` and `StreamsShareABoundedCredit`.
