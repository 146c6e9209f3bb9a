# An earlier copy at another path counted as current

**Found by** the tester of the operator's tools, a model.

**Symptom.** The only monitor's directory was copied to a larger disk and ran there. Started on the old path again, it served 0 of 20 confirmed keys, and was healthy. A member of a larger cluster would have counted that start as proven.

**Cause.** The write marker's name is a hash of the path, and the old path's marker still matched the old copy.

**Fix.** A monitor that starts on a copy finds the marker that equals its disk's last write, and raises it. The original then looks as it would if the copy had run at its path.

**Rejected.** Comparing with every later marker at a start. That marker would stay, so `reinstate` could never bring the original back, and clusters from one prepared directory would refuse each other.

**Limit.** A copy of a running monitor, or one from before the original's last write, matches no marker.

**Open.** The tester of this fix renamed the original while the copy ran. A start deletes the markers of missing directories, so the original later starts as after a reboot. Keeping a raised marker
until its directory returns was not tried. `test_renamed_original_is_an_earlier_copy` is the expected failure.

**Test.** `test_original_is_an_earlier_copy_once_its_copy_has_run_at_another_path` failed before.

**Cost.** Running a copy of the only monitor's directory, such as for an inspection, makes the original need `reinstate`.
