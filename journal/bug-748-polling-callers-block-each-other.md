# Bug 748: callers with a timeout of 0 blocked each other on a free lock

**Found by** the tester of the lock's state machine. It is a regression by the fix of bug 713, which no release has. With 256 polling clients, 18 to 22 acquired the lock in 10 s, against 529 in 0.5.0.

**Cause.** Each caller queued, found a predecessor and gave up. That predecessor had given up too, and only waited for its revocation. So the queue was rarely empty.

**Fix.** Such a caller also lists the queue first, and fails without a write if it has an entry. That costs it one more read. The same clients now acquire it 87 times, in one run on busy CPUs.
That is still below 0.5.0, because all callers that find the queue empty join it together.

**Test.** `LockFaultTest.CallerWithoutATimeoutWritesNothingBehindAWaiter`.
