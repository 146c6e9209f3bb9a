# Bug 830: a quiet tenant with several sessions waits for all busy tenants

Found by a tester, a model, as a regression from the fix of [bug 701](bug-701-share-follows-sessions.md). Beside 100 busy tenants, four simultaneous calls took 180 to 280 ms instead of 6 ms.

**Cause.** `TenantTurnQueue` put only a tenant's first turn ahead. Each further session waited for a round, as did a light session of a busy tenant.

**Fix.** A tenant below its share saves up to 20 ms. A session without a backlog may precede its tenant's next turn, which is later by as much. The script's median is 5.7 ms.

| Simulated at twice the capacity: admitted p99 | 100 tenants, 2 ms | 50 tenants, 5 ms | 100 tenants, 5 ms |
| --- | ---: | ---: | ---: |
| No savings | 0.8 s | 0.7 s | 0.8 to 0.9 s |
| Sessions without a backlog may be 50 ms early, as a debt | 2.0 to 2.5 s | 2.0 to 2.4 s | 0.7 to 0.9 s |
| Savings of 50 ms | 1.1 to 1.3 s | 0.7 s | 0.7 to 1.02 s |
| Savings of 20 ms, kept | 0.8 s | 0.7 s | 0.7 to 1.04 s |

Each cell has four seeds. With the debt, a tenant that then had a backlog waited for ten rounds.

**Cost.** A burst that needs over 20 ms of the handlers gets its share for the rest, and so waits for the busy tenants.

**Tests.** `TenantTurnQueueTest.SessionsOfALightTenantWaitForNoRoundOfBusyOnes` and `LightSessionOfABusyTenantWaitsForNoRound`.
