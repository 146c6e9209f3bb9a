# Bug 664: one cut rack got a healthy zone marked down

**Found by** a tester of 0.5.0, a model.

**Symptom.** Three daemons of a zone of 12 lost all peers. A zone of 4 was flagged after 2 s, and marked down after 8 s.

**Cause.** The zone rule ignored working paths, and the bad paths inside a zone.

**Fix.** A working path refutes a cut, and the daemons that explain the other bad paths also explain their own across the link. See [stable-verdicts.md](stable-verdicts.md), also for the costs.

**Tests.** `ConstantCutTest.SmallZoneDoesNotYieldToACutRackOfAnother` and `TopologySweepTest`.
