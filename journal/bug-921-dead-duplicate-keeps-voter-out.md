# Bug 921: a dead duplicate kept a voter out for 30 s

**Symptom.** A second process connected under a voter's name and was killed. The voter returned after 32 s.

**Cause.** A superseded voter that the quorum does not need leaves its successor 30 s to recover. It never asked whether that process still ran.

**Fix.** A monitor's status lists the members that it has not heard for a second. The voter has no session meanwhile, so whoever is heard under its name is the other process.
It waits only while that process and the monitors that hear it are a majority. Release 0.5.1 lists nobody, so it counts as hearing.

**Test.** `test_voter_returns_once_the_second_process_is_dead`.
