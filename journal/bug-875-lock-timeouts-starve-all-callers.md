# Bug 875: callers that retried `acquire_lock` after a timeout all starved while the lock was free

**Found by** a tester of the client library, a model. [The lock's state machine](lock-state-machine.md) caused it, so no release has it.

**Symptom.** 40 clients with a timeout of 1 s and a round trip of 10 ms got the lock 0 or 1 times in 15 s, against 54 to 83 in 0.5.0.

**Cause.** In a queue that is longer than the timeout, the first waiter is the nearest to its deadline. It left before its commit, and its key delayed the next one until that was overdue too.

**Fix.** The timeout is for other holders. An overdue waiter stays while the lock is free, for at most 1 s, and leaves as soon as another has taken it. So the first waiter that stays gets the lock.
The same clients now get it 85 and 76 times.

| Option, rejected on paper | Reason |
| --- | --- |
| Exempt only a waiter without a predecessor | If callers arrive faster than a revocation commits, each is overdue before its predecessor's key is gone |
| An overdue waiter polls the holder's key | It can miss short holds, and would then overrun its timeout although others get the lock |

**Tests.** `LockFaultTest.OverdueWaiterGetsALockThatItsPredecessorLeavesFree` and `OverdueWaiterGivesUpOnceAnotherHasTakenTheLock`.

**Cost.** A timeout ends one read later. Behind a dead waiter, it ends 1 s later. A timeout of 0 is unchanged.
