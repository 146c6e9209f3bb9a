# Bug 826: `monitor remove` left a configuration file without a monitor

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has it too.

**Symptom.** A file listed only the removed monitor. The command exited with 0, and that file no longer loaded.
If a file could not be edited, the command exited as for a usage error, although the member list had changed.

**Fix.** A file that would list no member gets the tables of all. A failed edit exits with 1, and the command can be repeated.

**Test.** `test_removal_leaves_a_member_in_every_file`.

**Cost.** None.
