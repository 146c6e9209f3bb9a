# Bug 743: a thread's block cache fills with other threads' blocks

Found by [the lock-cycle soak](lock-cycle-soak.md#the-cause-two-bounded-caches), whose heap grew by up to 2 MiB for each thread.

**Cause.** A thread that had allocated a size once cached every block of that size that it freed, and never used them.

**Fix.** For each size, a thread caches at most as many blocks as it has allocated.

**Cost.** None that could be measured. `seqlink-datapath-benchmark trial --pattern receive` ran 20 times with each build, in the order ABBA, on three cores of a busy machine. The new build also had the fixes of bugs 696 to 699.
The medians were 93,000 writes a second before and 95,000 after, with ranges of 64,000 to 133,000 and 43,000 to 129,000. In five earlier pairs the new build always ran second while the machine's load rose, and was 3 to 35% slower.

**Test.** `PayloadTest.ThreadThatAllocatedASizeOnceDoesNotAccumulateBlocksOfOtherThreads`, which was the expected failure. The soak was not repeated with this change.
