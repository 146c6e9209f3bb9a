# Bug 789: a fast tenant gets the parallel work of others refused

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. A regression. Beside a tenant whose messages finish at once, two with parallel confirmations after 500 ms passed 4 to 25 of 500 messages a second, or had 73% refused.

**Cause.** The channel had one service time, and the fast messages set it to 0.

**Fix.** A session also has its own: the time of a message that found the session's queue empty, if most later arrivals have passed it. The script passes 543 and 499 a second.

**Tests.** `AdmissionTest.FastTenantThrottlesNoParallelWorkOfOthers`.
