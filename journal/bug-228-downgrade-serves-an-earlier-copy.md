# Release 0.4.0 served a copy from before the upgrade

**Found by** a model that tested the fix of [bug 193](bug-193-proven-rollback-is-served.md).

**Symptom.** The only monitor was upgraded and confirmed writes. Without a reboot, 0.4.0 then started on a copy from before the upgrade, and served it.

**Cause.** The upgrade deleted the marker of format 1, so that it could not prove that copy current. But without a marker, the start looks like a reboot.

**Fix.** The first log write of each process puts a later ID into that marker. An upgrade that fails before any write can still be undone. The test is
`Format1MarkerShowsALaterWriteOnceTheDiskHasOne`.
