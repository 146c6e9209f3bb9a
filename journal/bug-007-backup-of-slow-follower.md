# A backup of a killed follower lacked applied writes

**Found by** the tester of the store's leads, a model.

**Symptom.** After SIGKILL of a follower with a slow disk, `backup` exited 0 without 4 to 63 writes that it had applied.

**Cause.** A monitor applied an entry once a majority held it, which can be before its own log does. `backup` knew that, and only printed a line.
After a power loss it could not even know: a disk that hung just before a write equals that of an idle monitor.

**Fix.** So a monitor must either wait for its disk, or say in advance that it may not.

- A follower's store applies only entries that its own log has made durable. Its map in memory does not wait, so its daemons see no delay.
- A leader still commits at the pace of its followers, after it has stored `may_apply_ahead` with the first entry of its term. A clean stop clears that, and so does its first write as a follower.
- Without `--uncommitted`, `backup` fails if it cannot reach the applied position, or if that position is uncertain and the flag is set. It also warns if the monitor has failed with a conflict of histories.

| Option | Outcome |
| --- | --- |
| Only fail if `LAST_BATCH` is beyond the log | The first fix. After a power loss that file is only a lower bound |
| The leader waits for its disk too (argued) | A hung disk would stop all writes until it resigns, after 4 to 10 s |
| Every running monitor sets the flag (argued) | After a power loss, no disk would give a backup without `--uncommitted` |
| An idle leader clears the flag (argued) | A disk that hangs then stops the next write |
| Clearing the flag starts a write, which messages wait for | Delayed the pre-vote replies of a leader that had resigned for its slow disk: 1 of 2,000 `node` seeds had no commit for 45 s. It now goes with the next write |

**A second trigger,** from the tester of boots, a model: after the power loss, one start of the former leader without a quorum replayed its log and made `LAST_BATCH` exact again, so the backup
lacked 20 of 40 applied writes. With the flag set, the file now stays uncertain until the store has applied an entry of a later term. By reading, a sync also makes it exact, a moment before the log's copy ends.

**Tests.** `PowerLossBackupTest`, `DiskRecoveryTest.BackupFailsIfTheLogLacksAppliedEntries` and `BackupOfALeader*`.

**Cost.** A follower's store lags by up to two of its own log writes. After a power loss, the leader's disk needs `--uncommitted` until that monitor has rejoined, even if it was idle.
A leader's clean stop takes one more log write. A disk that an earlier release used last has no flag, so its backup can still lack such entries.

**Release 0.5.0** no longer refuses a leader's disk. See `online-backup.md`.
