# Bug 767: a cut through a zone could mark another zone down

**Found by** `TopologySweepTest`, with seed 62143 and up to 24 hosts. Whether release 0.5.0 fails that seed was not checked.

**Symptom.** Four of ten hosts lost the others, and three of them were in a zone of four. After three mark-downs, a zone of two on the larger side was marked down too.

**Cause.** Daemons that were already down were the witnesses of a cut zone link. The daemons that explain the cluster's other bad paths should have explained theirs too.
But a vertex cover finds those daemons, and it need not choose the side that is down.

**Fix.** A daemon that is down, and has bad paths outside the link, explains its paths across the link. A zone with a majority is exempt, because it returns by the evidence of its daemons that are down.

**Failed attempt.** Ignoring only the kept zone's daemons that are down moved the fault. With the same seed, the other zone then yielded, and its one healthy daemon was marked down.

**Test.** `ConstantCutTest.CutThroughAZoneMarksDownOnlyItsSmallerSide` was the expected failure. Of the sweep's seeds 60000 to 62399, only 60675 fails, which is another known issue.

**Cost.** One pass over the two zones of each suspected link.
