# A monitor confirmed writes into a segment that had lost its name

**Found by** a model that reviewed the [volume directories](volume-directories.md).

**Symptom.** `rsync` put a copy of the running only monitor back during the same run. The monitor confirmed further writes, stopped with 0, and lacked them after a reboot.

**Cause.** `rsync` replaces a file by a rename. Writes and `fdatasync` still succeed on the old, unlinked file.

**Fix.** After each `fdatasync`, a segment without links counts as damage. The monitor flushes its store, which saves the earlier writes, and exits.
The test is `test_monitor_confirms_no_write_into_a_segment_that_a_copy_has_replaced`. The added `fstat` was not measured.
