# Bug 797: many `send_wait` loops queue for 27 s

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. With 20 loops and a handler of 5 ms, messages wait for 7 to 27 s. Release 0.5.0 has it too.

**Cause.** Each loop may queue 64 messages at first. A session that waits for 150 ms behind the others also takes that for a stall, and raises its limit fourfold.

**Open.** No fix was tried. A lower first limit would delay every program that sends a few messages before its peer receives. The receiver would have to report a moving queue to a session that has had no release.

**Tests.** `AdmissionKnownIssueTest.ManySendWaitLoopsThatStartTogetherKeepWaitsShort` is the expected failure.
