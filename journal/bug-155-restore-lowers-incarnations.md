# A restore lowers the incarnations

**Found by** the testers of the operator's tools and of histories, both models.

**Symptom.** After a backup, the cluster starts two histories, by restores or forced recoveries. A restore of that backup with a correct clock then gives a daemon an incarnation 2^48 below its last one.

**Cause.** Each history set the floor to 2^48 above the clock or the highest known incarnation. After the first, the clock no longer counted, so the floor depended on how many histories the disk knew.

**Fix.** The floor is the history's first version, which follows the clock, plus the lowest multiple of 2^48 that puts it 2^20 above every known incarnation. With correct clocks that multiple stays 1.
A boot above a floor adds less than 2^16, so incarnations grow more slowly than the clock unless a daemon boots over 15 times a second. If the highest incarnation comes from a daemon's clock instead, the
floor stays at least 2^47 above it, because the monitor's clock may be the wrong one.

**Test.** `MapStoreTest.IncarnationFloorFollowsTheClockThroughEarlierHistories`.

**Cost.** None. Floors that an earlier release raised twice after the backup still need `--min-version`.
