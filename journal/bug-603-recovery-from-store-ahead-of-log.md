# Bug 603: a recovery from a repaired monitor elected no leader

A tester of 0.5.0 made the follower of [bug 602](bug-602-store-ahead-of-its-log.md) the only survivor. `monitor recover` exited with 0, and no leader followed.

**Cause.** The history forked at the end of the log, below the store, so the other monitors refused that store.

**Fix.** [A repair installs its store as a sync does](one-way-to-install-a-store.md), which also gives the cost. The log now restarts at the store, so the recovery keeps its writes.

**Test.** `DamagedRecordTest.StoreFromAheadOfTheLogBecomesTheSourceOfARecovery`.
