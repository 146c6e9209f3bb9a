# Bug 754: `status` advised emptying a monitor that served every undamaged key

A tester of the fixes of bugs 614 and 732 found it before the release. With a damaged record in every store and clients that wrote other keys, 8 to 28% of the reports advised `reinstate`.
That command then reported no readable prefix, for which the advice is to move the data directory away.

**Cause.** One status field meant both "a copy has failed" and "an entry cannot be applied". The advice told them apart by `applied_index < commit_index`, which also holds for ordinary lag.
And `reinstate` reported no prefix for any damaged record of a complete disk.

**Fix.** The new field `has_blocking_entry` alone leads to that advice, and a serving monitor without it counts as able to apply the entry. `reinstate` reads only the records that a start needs, and otherwise reports a complete disk.
A monitor of release 0.5.0 does not send the field, so it gets no such advice until it is upgraded.

**Test.** `ClusterStatusTest.AdvisesNoReinstateWhileADamagedStoreAppliesTheLog` and `DamagedRecordTest.ReinstateCallsADiskCompleteUnlessAStartNeedsItsDamagedRecord`.
