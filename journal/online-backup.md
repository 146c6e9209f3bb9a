# The online backup

**Problem.** A backup needed a stopped monitor, and held what that one disk had applied. Bugs 6, 7, 178 and 191 each added a rule by which the disk should
prove that the file was complete. No disk can: only a quorum knows what was confirmed.

**Design.** The client makes one linearizable read at the leader, which yields a version and the last write's position. It passes both to one monitor, which takes a
snapshot once its store contains them, and encodes the file. The client pulls chunks with a window of 32, and writes them to a file without a name. The safety argument is in
`src/monitor/service/backup_service.h`.

The options were argued, and only the chosen one was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who provides | Any monitor, a follower first | Only the leader: its disk and link are on every commit's path, and each election would end a transfer of minutes |
| Who encodes the file | The monitor, with the offline command's encoder | The client: the client library would need the digest and the store's formats, and an older command could mislabel a newer store |
| Transport | Client requests | The sync's peer messages: they are for members, and bypass the checks of roles and revocations |
| After the loss of the monitor | Start again at another | Resume at a key: no other monitor has a snapshot of that version. It would need the log since then too |
| Blocks of the file | The sync's stream, cut at any byte | Whole records: a block of 16 MiB would exceed a small client's message limit, and its timeout on a slow link |

**A wrong guess.** Version 3 first differed from version 2 only in its first line, and one flipped bit turns a 3 into a 2. `OfflineTest.RestoreRefusesEveryTruncationAndFlippedByte` found
that. The manifest now repeats the number.

## The offline command

It is now an export of one disk. It includes the whole log, and prints the version that the file reaches. It fails only if `LAST_BATCH` proves that the disk lacks applied entries.
That replaces the boot ID and the writer ID in `LAST_BATCH`, the applied index on tmpfs, and the replay's end position.

| Default for entries that the disk does not show as committed | Outcome (argued) |
| --- | --- |
| Omit them | After a power loss, the only monitor's export would lack confirmed writes that its log holds |
| Fail | Without an exact `LAST_BATCH`, most exports under load would fail, including the procedure that 0.4.0 documented |
| Include them | The file can hold a write whose client got `outcome_unknown` or no answer, as after the election of that monitor. Chosen |

**No export can promise every applied or confirmed write.** Take three monitors. In run 1, A's log and store end at entry 3, then B and C commit entry 4, and its client gets the confirmation. A
may apply entry 4 in memory, as a leader does, or any monitor of 0.3.0. A then loses power before a further write reaches its disk. In run 2, nobody proposes entry 4, and A loses power at the same time.
A's files have the same bytes in both runs, and the reboot has cleared tmpfs. The export reads nothing else, so it acts alike in both. If it succeeds, it lacks a confirmed write in run 1. If it fails, it refuses a
complete disk in run 2, and by the same construction every disk of a cluster with several voters. Release 0.4.0 made that choice for leaders only, which did not help a lagging follower.

What does hold is Raft's election rule: the most recent log of any majority has every committed entry. `PowerLossBackupTest.MostRecentExportOfAnyMajorityHoldsEveryConfirmedWrite` checks that for the exports.
