# Bug 846: daemons that overloaded a handler were refused late

Found by a tester, a model. A regression from the fix of [bug 812](bug-812-passed-messages-count-as-a-queue.md). 20 daemons offered a handler of 5 ms twice its capacity, and the median call waited for 5 s.

**Cause.** A loop dispatches a session's first message right after it has read it. So some message was always prompt, and no overload started. Only the backlogs of clients overruled that.

**Fix.** The messages that a daemon's session could dispatch count as a queue too, from the session's first release on.

**What failed.** The count was updated only at arrivals and releases, so a message that a parallel worker already had still counted. That refused 608 and 285 calls in the tests of bugs 813 and 825. A dispatch now updates it too, also for clients.

**Cost.** One more atomic update for each message of a daemon's session that has a backlog. It was not measured.

**Open.** With 40 daemons, the simulated p99 from second 5 is 2.0 s, against 3.2 s without the fix. The tester measured 1.4 to 3.7 s before the regression.

**Tests.** `AdmissionTest.ReceiverLimitsDaemonsThatOverloadAHandler` fails without the fix. `AdmissionKnownIssueTest.DaemonsThatOverloadAHandlerKeepWaitsShort` is the expected failure.
