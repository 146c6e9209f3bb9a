# A clean restart of the leader discards its retained log

Found by the tester of histories, a model. The leader's `fdatasync` took 20 ms longer than its followers', and it got SIGTERM under load. When it led again, each watch from
before the restart ended with `not_found`, although the log was far below `retained_log_mib` and no monitor had synced. No key was lost.

## Cause

A leader applies entries that only its followers have logged. The stop flushed the store, and dropped the entries that waited for the next log write. The start found the store
beyond the log, which can have no gap, and so restarted the log at the store's position.

## Fix

The stop's last log write, which clears `may_apply_ahead`, also holds the entries from the end of the log through the store's position. They are committed, and continue the
disk's last entry, so the disk is as if one more log write had completed. The stop needs no further `fdatasync`.

## Still open

A SIGKILL or a power loss has the same effect if a flush of the store has overtaken the log. It needs a log write that is slower than a whole flush on the same disk.

| Option | Outcome |
| --- | --- |
| Start a flush only when the log holds the applied index (argued) | Batches are applied until the flush starts, and RocksDB also flushes a full write buffer by itself |
| Apply no entry before the own log holds it (argued) | The leader's disk would delay every write; see [bug 7](bug-007-backup-of-slow-follower.md) |
| Keep the log, and copy the missing entries from a peer (argued) | A redesign: `Log` and recovery assume that the log contains the store's position |

## Tests

Both cases of `LaggingLogTest` failed before. The tester's script failed at its third restart before, and passed 30 restarts after.
`LaggingLogKnownIssueTest.CrashAfterAStoreFlushKeepsTheLog` is the expected failure.
