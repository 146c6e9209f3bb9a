# Bug 694: `send_wait` starves beside an open-loop sender

Found by a tester of 0.5.0, a model. It passed 11 to 23 messages a minute, against 585 beside a flood of another channel.

**Cause.** The writable event needed an eighth of the window to be free, and the other sender took each slot first.

**Fix.** A waiting sender may always have one message in the backlog, and gets a turn after each message of the others while the window is limited. The writable event follows any room. The script passes 593 messages.

**Tests.** `AdmissionTest.WaitingSenderContinuesBesideAFloodOfItsChannel`, whose source now says that it waits.

[The receiver's report](queue-report.md) has the design, its costs and the failed attempts.
