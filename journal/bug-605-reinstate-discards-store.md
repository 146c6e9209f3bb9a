# Bug 605: `reinstate` exited with 0 and kept no key

A tester of 0.5.0 damaged one block of the map in three stores with trimmed logs. The advised `reinstate` left three empty disks.

**Cause.** A store with a damaged map counts as unreadable, and the empty prefix was accepted as in [bug 601](bug-601-reinstate-starts-empty-cluster.md).

**Fix.** The command fails and changes nothing. Such a store still serves no key.

**Test.** `DamagedRecordTest.ReinstateKeepsAStoreWithADamagedMap`.
