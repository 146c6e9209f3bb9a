# Bug 921: a dead duplicate kept a voter out for 30 s

**Symptom.** A second process connected under a voter's name and was killed. The voter returned after 32 s.

**Cause.** A superseded voter that the quorum does not need leaves its successor 30 s to recover. It never asked whether that process still ran.

**Fix.** A monitor's status lists the members that have no connection to it. The voter has no session meanwhile, so whoever is connected under its name is the other process.
It waits only while some monitor has such a connection. Release 0.5.1 lists nobody, so it counts as having one.

The first version asked whether the other process had announced itself within a second. That displaced a replacement that was only waiting for its disk,
which `SupersededProcessLeavesASlowReplacementConnected` showed.

**Test.** `test_voter_returns_once_the_second_process_is_dead`.
