# Bug 723: a wait for a dial was forgotten at the next fault

**Found by** the cluster simulator, with seed 8008354. It was a known issue.

**Symptom.** A message waited for 15 s between healthy daemons. For 9 s no dial worked, and then the sender's large packets were lost. Its application closed each session after 7 s.

**Cause.** A message from the peer ends the age that adds up over closed sessions, unless data has stalled. A wait for a dial did not count as such a stall, so the peer's first message restarted the age.

**Fix.** It counts.

**Tests.** `ClusterScenarioTest.WaitForADialAddsToALaterFaultOfLargePackets`.
