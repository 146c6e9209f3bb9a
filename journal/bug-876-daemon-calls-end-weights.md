# Bug 876: a daemon's calls to the same worker ended the tenants' weights

Found by a tester, a model. Release 0.5.0 has it too. Tenants with the weights 3 and 1 overloaded a FIFO worker of 5 ms, and a daemon's calls took 40% of it.
The tenants got replies in a ratio of 1.0 to 1.2, and an idle tenant waited for 430 to 520 ms. **Partly fixed.**

**Cause.** `ConcurrencyLimit` takes a worker for parallel if a halving does not shorten the next sample by a quarter. The daemon's calls that have arrived during the longer wait are still in the queue,
so the delay falls only to about 70%. With noise, the queue's own wait became the base delay, and the limit kept growing.

**Fix.** Beside releases that the limit does not cover, a halving gets up to three more samples. The tester's script now has a ratio of 2.9, and a wait of 85 to 100 ms, in three runs.

A repetition halves a parallel worker's throughput for longer. So it needs releases in FIFO order, a delay that has changed, and two samples that start with their ticket.

| Simulated, 16 seeds for each load | Runs with a ratio of 2.2 and a wait under 250 ms, at 6 ms | Refused calls at a parallel worker with a constant time of 100 ms, and 2,000 calls a second |
| --- | ---: | ---: |
| Before | 0 | 509 |
| Repeat for releases in FIFO order, if the delay has changed | 16 | 3,460 |
| The same, only if the delay has fallen | 4 | 509 |
| The first, only for samples that start with their ticket (kept) | 15 | 509 |

Without the condition on the order, 48 calls at a parallel worker with widely varying times got 61 to 91% of their throughput, against 92 to 98%.

**Cost.** One of 144 simulated runs of an open loop at a parallel worker had new refusals: 363 calls, at 20 ms and 2,000 calls a second. While tenants wait, a worker's release costs an atomic addition for each other waiting channel.

**Open.**

- With a worker of 20 ms, the first tenant's share is 56%, not 75%. Admission gives each tenant the same backlog limit, and the worker's queue holds most of that. With two thirds of the worker for the daemon, 6 of 16 runs hold.
- Each channel has a scheduler of its own, so weights do not apply between tenants on different channels. The library cannot see which channels share a worker. No fix was tried.

**Tests.** `TenantIsolationTest.WeightsHoldBesideCallsOfADaemon` has a share of 72%, and of 59% without the fix.
`TenantIsolationKnownIssueTest.WeightsHoldAtASlowWorkerBesideCallsOfADaemon` and `WeightsHoldAcrossChannelsThatShareAWorker` are the expected failures.
