# A restored cluster with one empty disk never starts

Found by the tester of the operator's tools, a model. Four disks were restored at different times, and the fifth was empty. All five stayed `recovering`.

The empty monitor chose the log ID that most replies did not conflict with. No two restores of one backup conflict, so every ID tied, and the lowest
monitor ID won. It then dropped the replies of later restores, which never adopt an earlier ID, and had no quorum.

A reply now counts for an ID only if its log can take that ID, which is the test that drops replies. The latest restore therefore has the most.

Test: `CopySourceTest.EmptyDiskAdoptsTheLatestOfSeveralRestores`. No cost.
