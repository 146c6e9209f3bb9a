# Bug 614: `reinstate` on one monitor at a time had no effect

A tester of 0.5.0 followed the advice for a write that no store can apply, as a rolling restart. The outage lasted.

**Cause.** Each reinstated monitor copied the entry back from the two others.

**Fix.** The superblock records that the entry was dropped. The monitor then copies no log until a peer has applied past its end, or a recovery is forced. `status` names the monitors that remain, and refuses a recovery from one of them.
A rule without the stored flag, for every abstaining monitor with a damaged store, was rejected on paper: that store may be the only one, and able to apply the entries.

**Test.** `DamagedRecordTest.ReinstateWorksOnOneMonitorAtATime` and `ClusterStatusTest.AdvisesNoRecoveryFromALogThatNoStoreCanApply`.
