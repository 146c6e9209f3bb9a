# Bug 750: the flags of a yielding zone can end during a wide cut

**Found by** `TopologySweepTest`, with `SEQLINK_FIRST_SEED=21974`, `SEQLINK_SEED_COUNT=1` and `SEQLINK_MAX_HOST_COUNT=100`. Seed 31754 has the same symptom, which makes 2 of 6,800 seeds.

**Symptom.** Nine of 19 hosts lost the others, across three zone links, with about 3 idle peers for each daemon. One zone was flagged for its link, and a flag ended 20 s into the cut, just after the mark-down of a daemon of the other zone.

**Cause.** Probes cover only daemons that are up, so each mark-down removes bad paths from the evidence for the flags. The lower threshold that keeps a verdict applied only to a zone that was down, and not to a flagged one.

**Fix.** A cut that has been proven keeps that lower threshold, and no longer ends because single daemons explain its paths. Both changes were made together, and not measured apart.

The flags still ended once at most a quarter of the smaller zone had bad paths to daemons that are up. Seed 701564 showed that, with three of a zone's four daemons down.
That quarter is now of the daemons that are up (`FlagOfAZonesLastDaemonOutlastsTheMarkDownOfTheOthers`).

**Test.** `ConstantCutTest.FlagsOfAZoneOutlastAMarkDownInTheOtherZone` replays both seeds.

**Cost.** Such a zone stays flagged for longer.
