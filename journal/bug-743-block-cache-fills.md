# Bug 743: a thread's block cache fills with other threads' blocks

Found by [the lock-cycle soak](lock-cycle-soak.md#the-cause-two-bounded-caches), whose heap grew by up to 2 MiB for each thread.

**Cause.** A thread that had allocated a size once cached every block of that size that it freed, and never used them.

**Fix.** For each size, a thread caches at most as many blocks as it has allocated.

**Test.** `PayloadTest.ThreadThatAllocatedASizeOnceDoesNotAccumulateBlocksOfOtherThreads`, which was the expected failure. The soak was not repeated with this change.
