# Bug 696: one stall of a worker ends tenant isolation

Found by a tester of 0.5.0, a model. After a worker had blocked for 0.7 s, a quiet tenant's calls took 15 s instead of 15 ms, for over 25 s.

**Cause.** A worker that releases nothing may be waiting for more requests, so `ConcurrencyLimit` doubled at each tick of a stall. That moved every tenant's backlog into the worker's FIFO queue,
and each later halving needed a pass through that queue.

**Fix.** The two cases look the same during the stall, so the limit must still grow without bound. It now grows linearly, at half of the worker's measured rate. A blocked worker therefore catches up in half of the stall's duration.

- The added requests end with the stall. They stay in the limit only if the worker finishes them within an eighth of the stall's duration, as a group commit does, or one that passes over them.
- Without a measured rate, a stall adds the limit once in 250 ms.
- A request that waits for a stalled peer returns its ticket. The doubling had covered that case.
- A gap counts as a stall only above twice the usual time for a request, within 100 ms and 2 s.

| Simulated, requests of 1 ms | Quiet p99, from 2 s after the stall |
| --- | ---: |
| No stall | 17 ms |
| Stall of 0.7 s, before | 2,826 ms |
| Stall of 0.7 s or 2 s, after | 16 or 17 ms |

**What failed.** With a fixed timeout of 100 ms, each request of 200 ms was a stall. The added requests hid the effect of a halving, so the worker looked parallel, and its queue took 380 s to shrink. With the last rule it takes 70 s.

**Cost.** A worker that waits for many more requests gets them later. By calculation, 6,400 take 13 s at a measured rate of 1,000 a second, where ten doublings took 0.6 s. The same holds for requests that wait for a lock of the application.
Other tenants are not affected, and the tenant's sessions take turns meanwhile.
This fix also caused bug 756.

**Open.** The limit starts at 128, which is 26 s of work for a worker that needs 200 ms for each request. `TenantIsolationKnownIssueTest.SlowWorkerGetsAShortQueueFromTheStart` is the expected failure.

**Tests.** In `TenantIsolationTest`: `QuietTenantIsIsolatedAgainAfterAStallOfTheWorker`, `SlowWorkerGetsAShortQueue`, `WorkerThatWaitsForMoreRequestsGetsThem` and `RequestsThatWaitForAStalledPeerAreNotLimited`.
