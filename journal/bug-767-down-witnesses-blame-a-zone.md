# Bug 767: a cut through a zone can mark another zone down

**Found by** `TopologySweepTest`, with seed 62143 and up to 24 hosts. Whether release 0.5.0 fails that seed was not checked.

**Symptom.** Four of ten hosts lost the others, and three of them were in a zone of four. After three mark-downs, a zone of two on the larger side was marked down too.

**Cause.** By the log, daemons that were already down were the witnesses of a cut zone link. Their mark-downs had left both zones with two daemons that were up, so the later name yielded.

**Fix.** None yet, and none was attempted. Witnesses that are down cannot simply be ignored, because a larger zone that is down returns by their paths.

**Test.** `ConstantCutKnownIssueTest.CutThroughAZoneMarksDownOnlyItsSmallerSide` is an expected failure.
