# Bug 862: a caller with a timeout of 0 did not get the lock that it had just destroyed

**Found by** a tester of the client library, a model. It is a regression that no release has: 100 of 100 attempts failed, and 0 of 500 with 0.5.0.

**Cause.** Such a caller decides by reads ([bug 748](bug-748-polling-callers-block-each-other.md)), which overtake the revocation that the destructor sends in the background.

**Fix.** If the lock is taken, and the client had revocations pending before the read, the caller waits for those and reads again.

**Test.** `LockFaultTest.CallerWithoutATimeoutGetsTheLockThatItHasDestroyed`.

**Cost.** Beside a pending revocation of the same client, a failing call takes one commit and up to two reads longer.
