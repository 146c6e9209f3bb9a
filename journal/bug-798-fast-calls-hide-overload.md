# Bug 798: fast calls hide the overload of a worker

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. 100 tenants overload a worker, and a handler answers a daemon's calls on that channel at once. Calls wait for 3 to 11 s. Release 0.5.0 has it too.

**Cause.** The fast calls overtake the worker's queue, so it does not count, and they raise the measured rate.

**Open.** One attempt left a handler's releases out of the meter while the `RequestScheduler` had no room. In the simulator, with three seeds, the p99 fell from 6.5 to 7.8 s to 1.4 to 1.5 s.
But the turns then stopped the daemon too, and 19 to 35% of its fast calls were refused, against at most one call. So the messages that a handler releases need limits and turns of their own, as well as a meter.

**Tests.** `AdmissionKnownIssueTest.FastCallsHideNoOverloadOfAWorker` is the expected failure.
