# Bug 617: a missing log segment ended a running monitor

A tester of 0.5.0 deleted an old segment. The verification found that, and the repair ended the process.

**Cause.** The repair could not rename or unlink the missing file.

**Fix.** Both accept `ENOENT`.

**Test.** `LogRepairTest.MissingSegmentsOfARunningLogAreRetired`.
