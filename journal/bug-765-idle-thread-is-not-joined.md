# Bug 765: an idle worker thread is neither joined nor detached

Found by CI: ThreadSanitizer reported a thread leak in `Exit/ProcessTest.Succeeds/ExitsDuringReconnects`, in a run that took over 1 s.

**Cause.** A thread of `HandshakeWorkers` ends after an idle second, but only the next job or the shutdown joined it. Until then it kept its stack.
Since the fix of bug 251, every server with static addresses starts such a thread.

**Fix.** An idle thread detaches itself. The shutdown still waits until it has released its OpenSSL state.

**Test.** `Exit/ProcessTest.Succeeds/ExitsAfterIdleThreadsHaveEnded`, which fails only under ThreadSanitizer.
