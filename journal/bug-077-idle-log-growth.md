# An idle log grew without bound

**Found by** the testers of the monitors and of the store's leads, both models.

**Symptom.** 117 to 186 bytes/s with 3 to 5 monitors. Segments are freed only when entries are trimmed.

**Cause.** Each probe of an idle disk appended the metadata with a new write ID.

**Fix.** A write without a change keeps its ID, and the log then only writes its seal again and waits for the `fdatasync`.
One idle monitor grew by 1,540 bytes in 20 s with 0.3.0, and now by 0.

Deleting segments without entries was rejected on paper: one small entry a day would keep every segment.

**Tests.** `IdleLogTest.DiskProbeRepeatsTheLastWrite` and `DiskRecoveryTest.RepeatedWriteTakesNoSpace`.

**Starts.** Each start also left a segment with 256 KiB of padding, until the log was trimmed past it. The next process now truncates it to its records, which
`DiskRecoveryTest.StartFreesThePaddingOfThePreviousSegment` checks. Those records, such as a new generation and a vote, take one block of the file system.
