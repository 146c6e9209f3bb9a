# Bug 915: the fences of one client took an epoch each

**Symptom.** 300 waiters that fenced one dead holder took 300 epochs. One tenant's 600 fences delayed another's `set_map_value` by 5 s.

**Cause.** The leader allowed one change of a key in each epoch, which only values need. The waiting fences also counted against the limit of 64 waiting values.

**Fix.** Fences of one client merge into the longest, and so do removals. Only a fence and a removal of one client wait for each other. Values and fences have separate limits.

**Tests.** `FenceEpochsTest.FencesOfOneClientShareAnEpochWithTheLongestDuration` and `FencesAndRemovalsOfOneClientTakeOneEpochForEachKind`.
