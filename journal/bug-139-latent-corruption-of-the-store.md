# Corrupt blocks that nothing reads accumulate on every monitor

**Found by** the fixer of requests, a model, from the manual's statement that a block is verified only when it is read.

**Symptom.** Three monitors hold a value of 10,000 bytes. Each in turn is stopped, gets one byte of that value changed in its blob file, and is started again.
`seqlink status --wait` exits with 0 before each next step, so the operator sees no damaged monitor at any time. Then a client reads the key, and each new leader exits and quarantines its disk.

| Run | Result |
| --- | --- |
| One disk corrupted (4 runs) | The read returns the value |
| All three, 3 s apart (4 runs), 30 s apart (1 run), and on release 0.3.0 (1 run) | Two monitors are empty at once, and there is no quorum. In the two runs that tried it, `monitor recover --yes` brought the value back, while the third monitor's log still held the write |
| All three, after 48 MiB of later writes with `retained_log_mib = 1` (1 run) | After `monitor recover --yes`, all three are empty, and `status` says "restore a backup". Every key is unavailable, not only the corrupt one |

**Cause.** A start checks that each file exists and has its size ([bug 2](bug-002-missing-blob-file.md)), and reads no value. The cross-check compares digests that are updated at each write, not the
stored bytes. So a monitor with a corrupt block votes, and is not counted as damaged.

**Fix.**

- A thread of its own reads every file that a start or a read needs, with `O_DIRECT`: the superblock, the log's segments (the spare ones too, because a start parses them), `CURRENT`, the
  `MANIFEST`, tables and blob files. It runs after a start for half of the time, and hourly for 5% of it. A shutdown waits for at most one read of 1 MiB. It pins no snapshot and disables no
  deletion: a failure counts only if it repeats, and the file is still live afterwards.
- `seqlink status` is healthy only once each monitor's first verification has passed, and `seqlink cluster start` waits for its result.
- A damaged monitor keeps serving and announces a random ID. Its peers then verify their own disks. It stops as after a failed read only when a majority of the voters, without it, serves and has
  passed such a verification.
- A sync asks a damaged monitor last. If a transfer meets damage that the provider already knows, it refuses instead of stopping.

**Rejected on paper.**

- Stopping at once, as after a read. The only monitor would lose every key for one block. Of two monitors with different damaged blocks, both would be empty.
- Trusting a peer's last periodic verification. If all disks were damaged within one interval, the first monitor to notice would sync from the second, and stop it.
- An iterator over a snapshot. It reads the page cache, misses the `MANIFEST`, and pins garbage for the whole pass.
- `DB::VerifyChecksum` omits blob files and cannot be cancelled. `VerifyFileChecksums` needs checksums that the files of earlier releases lack. So the framing of blob files and of the `MANIFEST` is parsed here.
- `POSIX_FADV_DONTNEED` before each read would evict the pages that the apply lane uses.

**Measured.** Each of nine bit masks on each of the last 60 bytes of a table file: no crash, although Debian's RocksDB has assertions. The undetected ones were in the footer's padding, one in the
last byte of its index handle, and two in its format version.

**What no scan can cover.** Disks that are all damaged within one interval, while they run. They are then reported, and keep serving the other keys, and since [bug 148](bug-148-majority-quarantines-itself.md) a client's read of a damaged block stops no monitor.

**Tests.** `test_latent_corruption.py` was the expected failure, and no longer sleeps between the steps. `DiskVerifierTest.*`, `FileVerificationTest.*`, and
`test_periodic_verification_reads_past_the_page_cache`, which changes the backing file of a loop device.

**Cost.** One read of the data directory after each start and every hour. A rolling restart waits for it.
