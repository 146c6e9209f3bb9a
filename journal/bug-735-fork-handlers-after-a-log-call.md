# Bug 735: an allocator's fork handlers had to precede even a log call

**Found by** the tester of [bug 177](bug-177-fork-during-static-initialization.md), a model. It was a known issue of release 0.5.0.

**Symptom.** A program calls `set_log_level`, and then registers its allocator's `pthread_atfork` handlers. A forked child can deadlock.

**Cause.** The library's handlers must run outside the allocator's, so they must be registered later. The last registration was at the library's first use.

**Fix.** The first `Messenger::create`, which every client and daemon calls, registers them once more. Only the outermost call has an effect.

**What remains.** Handlers that are registered after the first messenger. POSIX fixes the order at registration, and does not tell the library of a later one. The library's handlers cannot be made safe inside the allocator's
lock either: they wait for threads that are inside OpenSSL, which allocates. A registration at each messenger was rejected, because none can be removed.

**Tests.** `ForkInitializationTest.ChildHandlerFollowsOneThatWasRegisteredAfterALogCall` was the expected failure. `ChildHandlerFollowsOneThatWasRegisteredAfterTheFirstMessenger` is that of the remainder.

**Cost.** Two more calls of an empty handler in each `fork`.
