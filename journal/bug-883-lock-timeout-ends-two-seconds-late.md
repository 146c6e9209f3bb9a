# Bug 883: during an outage, `acquire_lock` ended 2 s after its timeout

**Found by** the tester of the fix of [bug 875](bug-875-lock-timeouts-starve-all-callers.md), a model. That fix caused it.

**Cause.** The overdue waiter's read got no answer for 1 s. The wait for its departure then counted another second of silence from the start.

**Fix.** That silence counts from the request that was left unanswered. The call ends 1 s late, as before that fix.

**Test.** `LockFaultTest.WaiterWhoseMonitorsWereSilentThroughItsGracePeriodDoesNotWaitAgain`.

**Cost.** None.
