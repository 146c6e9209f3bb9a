# Bug 132: an older boot that followed its replacement's commit retired it

**Found by** a tester of the cluster library, a model.

**Symptom.** A daemon starts while it is cut from the monitors, and its replacement starts 7 s later. Both reach the monitors together. The old process took the name
from 14 to 19 of 24 replacements.

**Cause.** The leader learned the start of a boot only from a status after its commit, which is not urgent. The old process's `BOOT` overtook it.

**Fix.** The leader records the start of every boot from its `BOOT`. If its only estimate is from a late status, or the entry is from an earlier term,
a boot that may be older waits for up to 2.5 s for a status of the entry's process. A late estimate is not used by itself: a predecessor's
delayed `BOOT` would look younger than its successor.

**Tests.** `OlderBootThatFollowsTheCommitOfALaterOneAtOnceDoesNotRetireIt`, `OlderBootWaitsForATimelyStatusOfALaterOneWhoseRequestWasLate` and
`NewLeaderWaitsForTheStatusOfTheLaterProcessAndNoLonger`.

**Cost.** A daemon that started over 3 s before a new leader, at another address than its predecessor, which is still up in the map, boots up to 3.5 s later.
