# Bug 761: a zone cut flagged nobody after crashes in the larger zone

**Found by** a tester of the fix of bug 663, a model. That fix caused it, and no release has it.

**Symptom.** With zones of 5 and 4, and two crashed daemons in the first, writes across a cut link waited for 8 s, not 2 s.

**Cause.** The zone with a majority of all daemons was kept. The other had a majority of the running ones and could not yield, so the link was dropped.

**Fix.** A majority of the running daemons comes first in the choice of the zone. That replaces the rule that dropped the link.

**Test.** `ConstantCutTest.LargerZoneIsFlaggedIfCrashesHaveMadeItTheMinority`.
