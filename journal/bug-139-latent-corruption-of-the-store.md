# Corrupt blocks that nothing reads accumulate on every monitor

**Open.** No fix was attempted.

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

**The fix that is left to try.** A paced scan of each monitor's store, after a start and then periodically, with a failure handled like that of a read. It must read the blob files, bypass the block cache and
the page cache, and not delay the apply lane. It bounds the time in which a second disk must not fail, and cannot remove it.

**To avoid it,** regularly stop each monitor in turn and run `seqlink-monitor dump --summary`, which reported this damage (1 run). Keep backups.

**Test.** `tests/known_issues/test_known_issue_latent_corruption.py` has the expected failure, and the case with one disk as its control.
