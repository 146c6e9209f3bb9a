# Bug 613: a cluster of one waited for its removed monitors

A tester of 0.5.0 shrank a cluster to one monitor, and damaged a log record from before the removals. `monitor recover` then asked for a majority of three.

**Cause.** The member list came from the kept prefix.

**Fix.** [The superblock records the lists](member-lists-apart-from-the-log.md), which also gives the cost.

**Test.** `DamagedMemberListTest.PrefixFromBeforeTheRemovalsRecoversWithoutTheRemovedMonitors`.
