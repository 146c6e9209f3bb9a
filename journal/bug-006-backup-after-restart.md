# A backup after an interrupted replay lacked applied writes

**Found by** the tester of the operator's tools, a model.

**Symptom.** A monitor exited on a full disk, restarted and exited again. `backup` exited 0 without 10,800 of 18,500 confirmed writes.

**Cause.** The replay overwrote `LAST_BATCH` with a lower position, which `backup` took as exact. After a reboot, the replay also gave the file
the new boot ID, although the earlier process might have applied more.

**Fix.** `LAST_BATCH` is never lowered. If it is not exact at a start, it stays so until the store passes the end of the log of that time.
The offline commands also apply the log up to its settled index, which helps on a disk whose file 0.3.0 has lowered.

**Tests.** `DiskRecoveryTest.BackupAfterAnInterruptedReplayHoldsEveryAppliedEntry`, `BackupHoldsEverySettledEntry` and
`AppliedIndexStaysUncertainAfterARebootUntilTheReplayEnds`. In the original script, the backup lacks 0 of 18,401 writes.

**Cost.** None.
