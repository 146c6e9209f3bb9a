# Bug 851: `send_wait` stopped for good before a receiver's batch was complete

Found by a tester, a model. A regression from the fix of [bug 805](bug-805-stall-removes-the-limit-of-send-wait.md). After messages of 20 ms each, a batch of 1,000 stopped at 212.

**Cause.** A stall raised the limit by an eighth, and a waiting sender wakes only below seven eighths of its limit. The test of that growth accepted the count at which it stopped.

**Fix.** Each raise wakes the sender.

**Cost.** That of bug 805 remains: a batch that is far above the earlier rate takes tens of seconds, against 6 to 7 s before that fix.

**Test.** `AdmissionTest.StallKeepsRaisingTheLimitOfAWaitingSender` fails without the fix.
