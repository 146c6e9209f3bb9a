# A power loss on btrfs emptied the files that had just been replaced

**Found by** a model's review of the assumptions about dependencies.

**Symptom.** On btrfs under Linux 6.1, a power loss left 0 bytes in the log's last segment, in the superblock, or in a backup that had replaced another.
A confirmed write was lost on all three monitors.

**Cause.** `write_file_atomically` called `fsync` on an `O_TMPFILE` file before `linkat`. btrfs skips an inode without a link, and reports success.
The `fsync` of the directory then stored only the name.

**Fix.** The order is now `linkat`, `fsync`, `rename`, and the directory's `fsync`. There is still one `fsync` for the file.

That order alone was not enough. All writers of a path share one temporary name, and each renamed whatever it found there, which used to be complete and
durable. It can now be the unsynced file of a concurrent writer, or an empty one from a power loss. So a writer locks its file before it links it. Whoever
finds the name taken removes the file if it is unlocked, and otherwise takes the next name. The first form waited for the lock, so a paused client could delay all that share its directory.

The directories that the function creates were never synced into their parents. They are now.

**Rejected.** A temporary name for each writer needs no lock, but every kill during an `fsync` would leave a file permanently, possibly a private key or a
backup of 32 GiB. A second `fsync` before the link would double the cost for small files. Large files are synced every 64 MiB instead, which keeps the last one short.

**Tests.** `DurableFileTest` checks the order of the calls against a model of btrfs.
