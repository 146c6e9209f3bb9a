# `dump` passed a damaged log segment

**Found by** the tester of the disk fixes, a model.

**Symptom.** `dump --summary` is documented to verify the disk, but exited with 0 after damage in an earlier segment.

**Cause.** A regression: since [bug 148](bug-148-majority-quarantines-itself.md), opening the log takes that damage as a gap.

**Fix.** The log keeps the skipped error, and `dump` returns it instead of `end`. A start, `backup` and `reinstate` still skip the damage.

**Test.** `DiskRecoveryTest.DumpReportsTheDamagedSegmentThatAStartAndABackupSkip` failed before the fix.
