# The first queue before a slow worker (open)

**Problem.** `ConcurrencyLimit` starts at 128, which is 26 s of work for a worker that needs 200 ms for each request. Before a worker's first release there is no limit at all, so a flood of a new daemon is worse.

A serial and a parallel worker look the same until their first releases. So a lower start must make a parallel worker wait. Three versions were built, and run in the simulator. None was kept.

| Attempt | Longest wait of a quiet tenant, at 200 ms | What it broke |
| --- | ---: | --- |
| Today | 25.8 s | |
| 1. Start at 8, and rise to three times the releases of each second, up to 128 | 3.4 s | A parallel worker with random times of about 1 s stayed at 2 to 6% of its throughput. That is [bug 853](bug-853-parallel-worker-with-varying-times.md), from a lower limit |
| 2. The same bound, but triple in each pass until the delay doubles, and only then start the samples | 3.4 s | See below |
| 3. Attempt 2, and a channel counts as having a worker once a session has a held request at a dispatch | 3.4 s, also before the first release | `FastTenantThrottlesNoParallelWorkOfOthers` completed 6,613 of 10,000 messages |

Attempt 2 was the best. It also kept parallel workers with random times at 87% or more, against 28% today. But it moved refusals instead of removing them:

| Refused in 20 s, three seeds, before a worker of unlimited parallelism | Today | Attempt 2 |
| --- | ---: | ---: |
| 300 calls a second of 100 ms | 307 to 469 | 37 to 48 |
| 300 calls a second of 500 ms | 0 | 301 to 317 |
| 2,000 calls a second of 500 ms | 4,743 to 5,151 | 3,708 to 3,895 |

Admission takes the backlog of the start for an overload. A shorter queue also made [bug 852](bug-852-quiet-tenant-is-refused.md) more frequent: 9 of 40 seeds instead of 2, with 10 tenants of 10 sessions.

**What attempt 2 needed.** Releases without a ticket must not start its first sample, or their queue becomes the base delay. And a group commit's releases find no waiter, so a waiter at the start of a pass must count for all of it.

**Next.** Attempts 2 and 3, with a receiver that reports `is_draining` while the limit still triples.

**Tests.** `TenantIsolationKnownIssueTest.SlowWorkerGetsAShortQueueFromTheStart` and `SlowWorkerGetsAShortQueueBeforeItsFirstRelease` are the expected failures.
