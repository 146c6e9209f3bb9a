# Bug 755: the export of a learner exited with 0 and lacked confirmed writes

A tester of the fix of [bug 726](bug-726-export-of-one-voter.md) exported the learner of a cluster with one voter.

**Cause.** The check counted the voters, and assumed that the disk was one of theirs.

**Fix.** Without `--uncommitted`, the disk must be that of the only voter.

**Test.** `PowerLossBackupTest.ExportOfALearnerFailsUnlessTheOperatorAcceptsALoss`.
