# Bug 615: a damaged log record left an intact store marked as damaged

A tester of 0.5.0 resumed 100 watches across a damaged record. After the log was repaired, `status` still advised a restore.

**Cause.** Every failed read counted against the store, unless the next verification still found the log damaged.

**Fix.** The reader of a watch marks the errors of the log, and those only start a verification.

**Test.** `DamagedLogTest.WatchThatMeetsADamagedEntryDoesNotMarkTheStore`.
