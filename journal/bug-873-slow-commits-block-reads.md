# Bug 873: while commits exceeded `request_timeout`, one timed-out write blocked all reads of its client

**Found by** a tester of the client library, a model. No release has it.

**Cause.** A read waits until a cancellation has settled the client's timed-out writes. The cancellation had the client's timeout too, so each expired before its commit.

**Fix.** That timeout is at least 10 s, and doubles after each round without an answer, up to 80 s. Doubling from the client's 1 s left 4 of the script's 15 reads failing.
No timeout at all was rejected on paper: a cancellation whose response is lost would block the reads permanently.

**Test.** `SlowCommitTest.ReadFollowsATimedOutWriteAlthoughEachCommitExceedsTheTimeout`.

**Cost.** The reads still fail until the first cancellation has committed.
