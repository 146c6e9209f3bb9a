# Bug 852: a quiet tenant is refused beside an overload by a dozen others (open)

Found by a model in the simulator, while it tested [the start before a slow worker](slow-worker-start.md). 14 tenants offer twice the capacity of a worker of 10 ms. A tenant with under half of its share has a call refused in 20 of 40 runs of 15 s.
The scheduler before the fix of bug 701 has it in 25.

**Cause.** Each tenant's backlog limit is then one or two messages, which the random arrivals of a light tenant reach too.

| Attempt: a tenant that has not reached its limit for 2 s may exceed it | Runs with a refusal | Admitted p99 of 50 and 100 tenants before a handler of 5 ms |
| --- | ---: | ---: |
| Today | 20 | 0.7 and up to 1.04 s |
| By three messages | 5 | 1.5 and 2.8 s |
| By two, and only a limit of two or more | 8 | 1.2 and up to 1.4 s |

Both attempts included the second one of that start, which alone has 23 such runs. Neither was kept: overloading tenants use the allowance too.

On real processes, eight tenants that each kept 32 calls of 1 MiB open showed it too. At 10 ms, the fix of [bug 854](bug-854-requests-that-wait-for-credit.md) raised the light tenant's refusals from 0 to 3 of 89 calls,
and at 20 ms from 14 to 22 of 55, in one run each.

**Test.** `TenantIsolationKnownIssueTest.OverloadByFourteenTenantsRefusesNoQuietOne` is the expected failure.
