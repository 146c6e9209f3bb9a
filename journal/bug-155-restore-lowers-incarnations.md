# A restore lowers the incarnations

**Found by** the testers of the operator's tools and of histories, both models.

**Symptom.** After a backup, the cluster starts two histories, by restores or forced recoveries. A restore of that backup with a correct clock then gives a daemon an incarnation 2^48 below its last one.

**Cause.** Each history set the floor to 2^48 above the clock or the highest known incarnation. After the first, the clock no longer counted, so the floor depended on how many histories the disk knew.

**Fix.** The floor is the history's first version, which follows the clock, plus the lowest multiple of 2^48, at least 8, that puts it 2^20 above every known incarnation. With correct clocks that multiple stays 8.
A boot above a floor adds less than 2^16, so incarnations grow more slowly than the clock unless a daemon boots over 15 times a second. If the highest incarnation comes from a daemon's clock instead, the
floor stays at least 2^47 above it, because the monitor's clock may be the wrong one.

**Regression of the first fix,** from the tester of the storage fixes, a model. The multiple started at 1. Release 0.3.0 adds 2^48 for each history, so a backup of its first floor and one later forced recovery
gave a lower floor, which the old formula had not. A multiple of 8 exceeds the floors of eight such histories, whichever backup is restored, and keeps incarnations below 2^53.

**What remains.** An earlier release can raise the floor beyond that: by a ninth history, or by one that follows a history of this release. A restore of a backup from before it then needs `--min-version` above
every incarnation. That includes a backup from just before it, which the old formula handled.

No formula covers both. A restore has only the backup and the clock, so any fixed multiple fails at one more history. And the same backup can be restored, recovered by release 0.3.0, and restored again at any later
time. The floor would have to rise by 2^48 between any two times, which 2^53 allows 32 times.

**A higher multiple was built, and fails elsewhere.** With 16, a restore exceeds 16 histories of release 0.3.0, and no later one can follow, because 0.3.0 reads no disk or backup of this release. But 0.4.0 and 0.5.0 still use 8.
The prototype restored a backup of 0.4.0 with the incarnation 6.3e15. Release 0.5.0 then restored the same backup with 4.05e15, as an operator does who abandons an upgrade. With 8, the two were in order.
So any multiple above 8 lowers the incarnations in that case, and 8 lowers them after a ninth history. It was not landed.

**Tests.** `MapStoreTest.IncarnationFloorFollowsTheClockThroughEarlierHistories`, `RestoredFloorExceedsThoseOfEightHistoriesOfAnEarlierRelease` and
`KnownIssueRestoredFloorExceedsThatOfANinthHistoryOfAnEarlierRelease`.

**Cost.** Incarnations after a restore or forced recovery are near 4e15 instead of 2e15.
