# Bug 743: a thread's block cache fills with other threads' blocks

Found by [the lock-cycle soak](lock-cycle-soak.md#the-cause-two-bounded-caches), whose heap grew by up to 2 MiB for each thread.

**Cause.** A thread that had allocated a size once cached every block of that size that it freed, and never used them.

**Fix.** For each size, a thread caches at most as many blocks as it has allocated.

**Cost.** None showed between daemons. `seqlink-datapath-benchmark trial --pattern receive` ran 20 times with each build, in the order ABBA, on three cores of a busy machine. The new build also had the fixes of bugs 696 to 699.
The medians were 93,000 writes a second before and 95,000 after, with ranges of 64,000 to 133,000 and 43,000 to 129,000. In five earlier pairs the new build always ran second while the machine's load rose, and was 3 to 35% slower.

One client may have lost a little. In 22 alternating runs of each build, `seqlink-isolation-benchmark --size 64K unconfirmed` had medians of 8,840 calls a second before and 8,270 after, with ranges of
6,500 to 13,000 and 5,900 to 13,100. It missed 90% of its own control in 3 runs before, and in 8 after. The machine was too busy to tell that from noise, and no cause is known.
A later comparison with release 0.5.0 had 16 runs of each, in the order ABBA, at a load average of 15 to 33. The means were 7,118 before and 6,991 after, the medians 7,505 and 6,938,
and the ranges 3,008 to 8,582 and 4,372 to 9,097. Four runs missed the 90% before, and three after. That is still within the noise.

**Test.** `PayloadTest.ThreadThatAllocatedASizeOnceDoesNotAccumulateBlocksOfOtherThreads`, which was the expected failure. The soak was not repeated with this change.
