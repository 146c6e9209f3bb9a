# Bug 663: a zone cut beside a pause marked the larger zone down

**Found by** a tester of 0.5.0, a model.

**Symptom.** Zones of 7 and 5 lost their link while three daemons of the larger one were paused. All 7 were marked down, and stayed so.

**Cause.** The zone with fewer unflagged daemons yielded, and its own flags then fixed that choice. The rule had no check for a majority.

**Fix.** The zone with fewer daemons that are up yields, and never one that holds a majority. The fault locator marks it down, under its own limit. See [stable-verdicts.md](stable-verdicts.md), also for the costs.

**Tests.** `ConstantCutTest.SmallerZoneYieldsAlthoughDaemonsOfTheLargerOneAreFlagged`, `LargerZoneReturnsOnceItIsTheMajorityAgain` and `TopologySweepTest`.
