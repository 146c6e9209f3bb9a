# Bug 824: a forced recovery changes the epoch of a confirmed map value

**Open.** Found by a tester of histories, a model. The mechanism is that of release 0.5.0, and of [bug 610](bug-610-recovery-repeats-map-change.md).

**Symptom.** The source of a recovery holds a confirmed change of the map, but has not learned of its commit. The value is kept under the new history's first epoch, so a condition on the returned epoch fails.

**Cause.** The source cannot tell that entry from a deposed leader's, whose epoch a lost leader may have given to another change. Keeping the epoch would then let a condition on the lost change succeed, which is worse.

**A fix left to try.** Every new leader could first commit an empty epoch, as it pads the log for the keys. Two changes would then never share an epoch. That costs each election an update for every daemon,
fails every pending condition on the map's epoch, and needs a feature version. It was not built.

**Test.** `RecoveredMapKnownIssueTest.ConfirmedValueKeepsItsEpoch` is the expected failure.
