# Bug 905: during an outage, `seqlink lock --wait` ended 3 s late

Found by the outside script of bug 651, in the release's checks. It is the rest of [bug 883](bug-883-lock-timeout-ends-two-seconds-late.md), and no release has it.

**Cause.** After the waiter's second of silence, closing the client counted its 2 s from the revocation that followed.

**Fix.** The revocation keeps the time of the unanswered request. The script then has 2.1 s, against 3.1 s. No tester has tried this fix.

**Test.** `LockFaultTest.WaiterWhoseMonitorsWereSilentThroughItsGracePeriodDoesNotWaitAgain` also times the close, and fails without the fix.
