# An earlier copy serves at a former path, or after an empty start

**Found by** the tester of the operator's tools, a model, against the fix of [bug 135](bug-135-earlier-copy-at-another-path.md).

**Symptom.** With no reboot, the only monitor served 10 of 20 confirmed keys from an earlier copy: if the copy was put at a path that the monitor had used before a move, and if one start had found an
empty directory or had quarantined the copy.

**Cause.** Both were how `reinstate` got past the markers. A path with a marker of its own was not compared with the others, and a quarantine set that marker to 0, although the operator had accepted no loss yet.

**Fix.** The only voter compares its disk with its markers at every path, and a quarantine changes none. It stores their values in the new superblock instead. `reinstate` keeps that superblock, so exactly those
values no longer count. A copy brings its own superblock.

**Failed attempt.** The first version passed its test and failed the tester's script: the replica's first `Ready` also sets the marker to 0, and the test stopped the monitor before that. The only voter now
stores no marker while its disk is empty.

**Regression,** from the tester of the storage fixes, a model. A start at a new path raised the former path's marker before the disk had a later write. If that start ended first, the next one quarantined the
only, intact disk, until `reinstate`. `test_moved_directory_serves_after_its_first_log_write_has_failed` shows it.

A fix raised that marker only once a later write was durable, and was undone. Its tester, a model, killed a copy's first start between its first log write and the end of recovery, about 3 ms. Both directories then took
a random step from one write ID, and the copy could later serve without the original's confirmed write (4 of 4 runs, within 9 trials). That is rarer, but a wrong answer is worse than a quarantine.
The same wrong answer remained without that fix, if the original's start was the killed one. [Bug 167](bug-167-killed-start-outranks-its-copy.md) removes the cause of both, so the fix is back.

**Hole,** from the same tester. A reinstated directory and its given-up copy each took a random step from one write ID, so in half of the trials the copy counted as the later one, and served without confirmed
writes. The reinstated disk's write IDs now continue above the given-up markers (`test_given_up_copy_is_quarantined_after_the_reinstated_original_has_run`).

**Rejected on paper.** `reinstate` could clear the markers, but it may run in a container without the monitor's `/dev/shm`. A flag in the superblock would also pass each later copy of the reinstated directory.

**Tests.** `test_earlier_copy_of_the_only_monitor_is_quarantined_at_a_former_path` and `test_write_marker_outlasts_an_empty_directory_and_a_quarantine`.

**Cost.** One field in the superblock. A copy of the only monitor's directory cannot run on the same machine while the original takes writes; `dump` and `backup` still read it.
