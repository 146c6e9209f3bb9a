# A backup of a killed follower lacked applied writes

**Found by** the tester of the store's leads, a model.

**Symptom.** After SIGKILL of a follower with a slow disk, `backup` exited 0 without 4 to 63 writes that it had applied.

**Cause.** A monitor applies an entry once a majority holds it, which can be before its own log does. `backup` knew that, and only printed a line.

**Fix.** Without `--uncommitted`, `backup` fails whenever it cannot reach the applied position: the log is shorter, or holds other entries
there. It now also warns if the monitor has failed with a conflict of histories.

Applying only durable entries was rejected without a run: a leader with a slow disk would no longer commit at the pace of its followers.

**Test.** `DiskRecoveryTest.BackupFailsIfTheLogLacksAppliedEntries`. In the original script, all three backups fail.

**Cost.** Such a monitor must rejoin before its backup. After a power loss, `LAST_BATCH` is only a lower bound, so the disk may not show that entries are missing.
`BackupKnownIssueTest.PowerLossHidesAppliedEntriesThatTheLogLacks` shows that case, which is open.
