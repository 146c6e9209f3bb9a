# Bug 982: a full store refuses the take-over of a lock that was handed over

**Symptom.** While the monitors refuse growth, `hand_over` succeeds, and the next `take_over_locks` fails with `resource_exhausted`. After `release`, it succeeds.

**Cause.** `hand_over` deletes `KEY.writer`, which has no lease. Creating it again is growth.

**Not fixed.** An empty value instead of the deletion would keep the space, but it changes the format that the fencing guide of 0.5.1 reads, and keeps a key for each deleted volume.

**Test.** The expected failure `FullStoreKnownIssueTest.LockThatWasHandedOverCanBeTakenOver`.
