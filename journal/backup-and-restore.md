# What a backup holds, and where a restore continues

A backup of a killed monitor held 0 of 200 confirmed writes: it read the store at its last flush, and the log does not say
which entries are committed.

| Option | Outcome |
| --- | --- |
| Apply the whole log | Rejected: a deposed leader's log holds a conditional write that the client saw fail on its retry |
| The commit index in each log write | Rejected: it lags by one write, so 199 of 200 |
| A small file, overwritten after each applied batch without `fsync` | Kept: 200 of 200. A write is confirmed only after that batch. The boot ID tells whether the file is exact; if it is not, the operator chooses. |

After a restore, the map epoch fell from 13 to 3, and one key version named two values. Adding a constant to the backup's
index gives two restores of one backup the same numbers. The larger of that and the clock does too, for as long as the
constant is ahead of the clock. The clock alone, in microseconds, orders all restores and stays below 2^53. Its cost is a
dependence on one machine's clock; a clock before 2025 or before the backup's own index is refused.

A failed `stat` at a start made RocksDB report `Corruption`. Failing the first 90 calls of each of `newfstatat`, `openat`,
`read`, `pread64`, `getdents64` and `access` in turn during `dump` showed two more cases: "file is too short" with no
system error in the text, and an exception from a directory iterator. Damage at a start must now also repeat on a second open.
