# Bug 523: a window that opened during a write left an empty record

Seed 6010150 of the session simulator found it, as the only such failure in over 500,000 seeds. It was never released.

A session had only a `DISPATCH_REQUEST` to write. Writing starts with an update of the windows, which can open one and so cancel its request. The fix of [bug 520](bug-520-refusals-without-a-queue.md)
added such a case, for a path that has become longer. The peer takes an empty record for a protocol error.

Frames of admission that are due are now written before that update.

**Test.** `SessionRegressionTest.WindowThatOpensDuringAWriteLeavesNoEmptyRecord`.
