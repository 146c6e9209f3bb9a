# A start trusted a write whose `fdatasync` had failed

**Found by** the tester of the monitors, a model.

**Symptom.** One `fdatasync` failed on each of three monitors in turn, and each was restarted. After a clean reboot all three
quarantined their data: 0 of 100 confirmed keys.

**Cause.** After a failed writeback, Linux keeps the pages in its cache as clean ones. The start read the write from there, and its own
`fdatasync` had nothing to write. The reboot left a gap in the write numbers, which voided the whole log before it.

**Fix.**

- A seal proves that the `fdatasync` before it succeeded. A start copies each segment whose last write has none to a new file. That also repairs
  a disk of 0.3.0 whose pages are still cached.
- A failed write is truncated before the process exits.
- A gap voids only the entries that were not settled before it. If the store holds the missing entries, the log is trimmed past them. The offline
  commands share this, so `reinstate` brings back a disk that 0.3.0 has quarantined.

**Failed attempt.** The first fix dropped the last segment's pages with `POSIX_FADV_DONTNEED` and read it again. On ext4, the range of the failed write stayed a
delayed allocation, and each read of it returned `EIO` until a remount, with `O_DIRECT` too. The monitor could not restart. Writing the
same bytes again in place was not tried, because it depends on that same state of the file system.

**Tests.** `test_write_whose_fdatasync_failed_is_not_taken_from_the_page_cache` uses a real thin volume, and needs root.
`test_gap_in_the_log_below_the_store_costs_nothing`, and four cases of `DiskRecoveryTest`. The original script now reads 100 of 100 keys.

**Cost.** A start after a power loss usually copies one segment, and needs the space for it.

**Second attempt.** The tester of the disks, a model, got the same `EIO` in 9 of 42 full pools, with no lost key, from the seal after the truncation and from
`LAST_BATCH` and `LAST_WRITE`, which a start now reads. That seal is now synced or removed again, and an unreadable one of those files counts as empty and is truncated.
`test_monitor_starts_after_the_writeback_of_its_unsynced_files_failed` covers the files; only the tester's script covers the seal.

## A gap above the store

If 0.3.0 left a gap above the store's last flush, and the machine lost power before the upgrade, the disk lacks entries that it needs. Release 0.4.0 quarantined it, and the only monitor then needed a backup.
Now [peers repair it](disk-repair.md). The only monitor keeps every write before the gap, and serves them after `seqlink monitor recover --yes` or `seqlink-monitor reinstate`. The later entries stay in an archive, from
which `dump-log` prints them (`test_gap_in_the_log_above_the_store_keeps_the_prefix`).

**Claim.** No program can let the only monitor continue the same history from every such disk with only right answers. That holds for each key, also for one that a readable entry after the gap writes.

**Model.** After the power loss, the program's only inputs are the disk, the clock and new requests. Shared memory is gone, and the earlier clients have exited. An answer is right if it is linearizable with all
answers before the loss. A power loss may drop every byte that no successful `fsync` covered.

**Proof.** Fix a key k. For a value x, let E(x) be this run of release 0.3.0:

1. Client A sends r = put(k, v), and client B then sends put(k, x). The monitor appends both in one write W, whose `fdatasync` fails. It exits.
2. It starts again, reads W from the page cache, and commits and applies it. B exits without retrying. A repeats r, which is appended again after W and synced. That entry has no effect, because
   A's retry record shows r as applied.
3. Client C reads k, and gets x.
4. Power fails before the store is flushed, and before the kernel writes `LAST_BATCH` back. W's pages are clean, so they never reach the device.

Take x and y of equal length, both different from v and from each other, and let E(x) and E(y) have the same timing and random numbers. The bytes that depend on x are W's records, the store's memory, and the digest in
`LAST_BATCH`. No later record has a checksum over an earlier one. None of those bytes is durable, so both runs leave the same disk, and the program answers a new read of k alike in both. By step 3, the only right
answer is x in E(x) and y in E(y). So any answer is wrong in one of them. (A randomized program is wrong in one with probability 1/2 or more.) The answer v, which applying the readable entries would give, is wrong in both.

Without A's requests, the same two runs cover a key that no readable entry mentions. Since W is unreadable, the disk does not show which key it wrote, or whether a later entry repeats one of its requests. A program that is always right
must therefore refuse the read, until an operator accepts a new history. That is what the monitor does.

**Scope.** The proof needs a lost write with room for the commands. A lost write without entries costs nothing, and is repaired without an operator.
