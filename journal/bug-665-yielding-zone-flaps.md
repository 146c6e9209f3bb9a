# Bug 665: the yielding zone flapped

**Found by** a tester of 0.5.0, a model.

**Symptom.** With five zones, or unequal ones, the yielding zone went down and up every 15 s during one cut.

**Cause.** Only reports from a quarter of its peers' hosts kept a daemon down, and the other zone had fewer.

**Fix.** The rule that marks the zone down also keeps it down. See [stable-verdicts.md](stable-verdicts.md), also for the costs.

**Tests.** `ConstantCutTest.YieldingZoneStaysDownIfMostOfItsPeersAreInOtherZones` and `TopologySweepTest`.
