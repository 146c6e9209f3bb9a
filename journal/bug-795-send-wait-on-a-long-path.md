# Bug 795: `send_wait` collapses on a long path

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. A regression. With a round trip of 1.5 s, 20 to 48 of 300 messages a second passed.

**Cause.** The path's part of the base delay ends at 1 s.

**Fix.** That of [bug 792](bug-792-send-wait-behind-long-confirmation.md). The script passes 294 a second.

**Tests.** `AdmissionTest.WaitingSenderFillsALongPathAndParallelWorkers`.
