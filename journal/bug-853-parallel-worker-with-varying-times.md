# Bug 853: a parallel worker with varying request times is not kept busy (open)

Found by a model in the simulator. 48 calls are outstanding at a worker that takes 50 to 150 ms for each, in parallel. In the worst of eight seeds it completes 28% of what it could, for 16 request times. With equal times it completes 98%.

**Cause,** by a trace of the samples. A sample of `ConcurrencyLimit` times one request. If the one after a halving happens to be short, the halving looks effective, and the next one follows.

**Open.** [The second attempt at a slow worker's start](slow-worker-start.md) hid it, because its samples halve nothing. A fix would time several requests.
The release rate is no substitute: in that trace, the first sample after a halving often had nearly the earlier rate, because overtaken requests were still finishing.

**Test.** `TenantIsolationKnownIssueTest.ParallelWorkerWithVaryingRequestTimesStaysBusy` is the expected failure.
