# Bug 871: while a rebuild waited for space, `status` advised `reinstate`

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has no checkpoint.

**Symptom.** The only monitor's checkpoint and log were intact, and its disk too full for a rebuild. The advised `reinstate` gave up 20 of 20 confirmed writes.

**Fix.** A rebuild that lacks only space counts as a repair in progress, so the status advises nothing but to free space. `reinstate` refuses a disk whose checkpoint and log are intact and hold every entry.

The first version checked less of the checkpoint than the monitor does. Both then refused a damaged one, which seed 3 of the subject `advice` showed.

**Test.** `OnlyVoterTest.NoRepairGivesUpWritesWhileTheRebuildWaitsForSpace`.

**Cost.** `reinstate` first reads the checkpoint and the log. An operator who cannot free the space must move the directory to a larger disk.
