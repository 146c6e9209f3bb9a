# Bug 823: the rest of a cut-off group marked a daemon of the larger side down

**Found by** `TopologySweepTest`, with seed 410595 and up to 100 hosts. It fails on da47d6c8 too.

**Symptom.** Three of ten hosts were cut off, and four of their six daemons were down. The other two then had a daemon of the larger side marked down, which was up again 80 ms later.

**Cause.** The mark-downs had taken most bad paths of those hosts out of the search, so their remaining daemons became witnesses. The rule that keeps a daemon down includes those paths, and disagreed.

**Fix.** A witness for a mark-down must also be one with the paths of the running daemons that are down. So both rules share that cover. A daemon with a path across a cut zone link is exempt, because the cover holds both of two equal zones.

**Failed attempt.** Leaving those paths out of the cover made it change when mark-downs revealed a cut link, and a daemon came up (seed 603331 with up to 24 hosts, 1 of 6,700).

**Tests.** `ConstantCutTest.RestOfACutOffGroupIsNoWitness`. `MarkDownsOutlastTheZoneCutsThatTheyReveal` and `KeptOneOfTwoEqualZonesIsAWitnessAgainstAnotherHost` guard against the two side effects.

**Cost.** A daemon with many bad paths to running daemons that are down may be no witness against others, who then stay `stalled`.
