# No command read the last copies on an abstaining disk

**Found by** a model that damaged real disks at random, followed the manual, and then searched each command's output for every confirmed write.

**Symptom.** A monitor without its log returned after a forced recovery, and stopped as `failed`. Its intact store held the only copy of 10 writes. The manual says to export such a disk and
then delete it, but `backup` and `trust-disk` refused it. In other runs no store opened, and the last copies were in a live log, which `dump-log` did not accept.

**Cause.** The refusal of an abstaining disk assumed that its peers or a recovery would end the abstention. Neither reaches a failed monitor.

**Fix.** `backup --uncommitted` exports the readable prefix, and names the loss. `trust-disk` accepts the disk. `dump-log` reads the live log unless an archive is named. Without `--yes`, `trust-disk` now opens the directory read-only,
because it said that nothing was changed after it had migrated an earlier release's disk.

The tests are `test_failed_monitor_without_a_log_exports_its_store` and `test_dump_log_prints_a_live_log_that_no_store_reaches`.
