# Bug 798: fast calls hide the overload of a worker

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. 100 tenants overload a worker, and a handler answers a daemon's calls on that channel at once. Calls wait for 3 to 11 s. Release 0.5.0 has it too.

**Cause.** The fast calls overtake the worker's queue, so it does not count, and they raise the measured rate.

**Open.** No fix was tried. The messages that a handler releases need a meter of their own.

**Tests.** `AdmissionKnownIssueTest.FastCallsHideNoOverloadOfAWorker` is the expected failure.
