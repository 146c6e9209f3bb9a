# An earlier copy at another path counted as current

**Found by** the tester of the operator's tools, a model.

**Symptom.** The only monitor's directory was copied to a larger disk and ran there. Started on the old path again, it served 0 of 20 confirmed keys, and was healthy. A member of a larger cluster would have counted that start as proven.

**Cause.** The write marker's name is a hash of the path, and the old path's marker still matched the old copy.

**Fix.** A monitor that starts on a copy finds the marker that equals its disk's last write, and raises it. The original then looks as it would if the copy had run at its path.

**Rejected.** Comparing with every later marker at a start. That marker would stay, so `reinstate` could never bring the original back, and clusters from one prepared directory would refuse each other.

**Test.** `test_original_is_an_earlier_copy_once_its_copy_has_run_at_another_path` failed before.

**Cost.** Running a copy of the only monitor's directory, such as for an inspection, makes the original need `reinstate`.

## A renamed original

The tester of this fix renamed the original while the copy ran. A start deleted the markers of missing directories, so the original later started as after a reboot. Keeping the raised marker would have
covered only a return to the old path. The original can as well be started under its new name, and a copy from before the original's last write matched no marker either.

**Fix.**

- The latest 64 markers of missing directories stay.
- A marker's file names its monitor, by a hash of the cluster ID and the name. Until the only voter has stored a marker at its path, it also compares its disk with that monitor's markers at other paths.
  A quarantine stores one, so `reinstate` works, which removes the first reason for the rejection above. Without the hash, each unrelated marker would count as later with a probability of 2^-23.
- The metrics port is bound before the node runs. A start that failed there had already outdated the original.

**Tests.** `test_renamed_original_is_an_earlier_copy`, `test_earlier_copy_of_the_only_monitor_is_quarantined_at_a_new_path` and `test_original_stays_current_if_its_copy_cannot_bind_the_metrics_port`.

**Cost.** Two one-monitor clusters from one prepared directory on one machine are copies of one disk, so the second needs `reinstate`. Up to 512 KiB stay in `/dev/shm`.
