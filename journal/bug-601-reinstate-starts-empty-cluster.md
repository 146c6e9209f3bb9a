# Bug 601: `reinstate` started an empty second cluster

A tester of 0.5.0 removed a store file of the first monitor of a grown cluster. After `reinstate`, it led an empty cluster under a new log ID, also beside the real quorum.

**Cause.** As in [bug 600](bug-600-reinstate-forms-second-cluster.md). Also, an empty prefix was refused only if the committed list had one member.

**Fix.** `reinstate` refuses an empty prefix of any log that has committed an entry. The operator moves such a directory away.

**Test.** `DamagedMemberListTest.ReinstateRefusesAnEmptyPrefixOfAnyCluster`.
