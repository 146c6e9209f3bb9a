# Bug 911: a daemon cannot start on a full disk

**Symptom.** It exited while it stored its incarnation, so it could never delete anything.

**Cause.** Each start wrote a new file and renamed it, which needs a free block.

**Fix.** An existing file is overwritten in place, and synced with its directory before the incarnation is used. The line fits in one sector, so a crash leaves the old number or the
new one. The format is unchanged.

| Other option | Why not |
| --- | --- |
| Start without storing the number | A clock that steps back would reuse it |
| Overwrite only after the replacement has failed | A second `fsync` after a failed one can report a false success |
| A reserve file that is deleted at need | Any other writer can take the freed block first |

**What remains.** A first start has no file to overwrite. A full file system that copies on write, such as btrfs, can refuse the overwrite too; that was not tested.

**Test.** `test_full_data_directory.py` starts a daemon twice on a full tmpfs, and compares the file with the map.
