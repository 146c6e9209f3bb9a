# Bug 675: a daemon's recovery hid a cut pair

**Found by** a tester of 0.5.0, a model.

**Symptom.** One end of a cut pair was paused until it was down. After its return, `seqlink status` exited with 0 for 9 s, although their messages had been stuck for 25 s.

**Cause.** A mark-up restarts the timeouts of all paths to the daemon, and ended both stalls.

**Fix.** The leader remembers by which peers the daemon was stalled. If one of them still reports it, the mark-up carries the stall.

Not restarting the timeouts was rejected on paper: every ordinary return would be stalled until its last session had reconnected. A leader that is elected during the outage does not know the
earlier stall, so the path then shows as a new fault does, within 15 s of the mark-up.

**Tests.** `ClusterScenarioTest.CutPairStaysUnhealthyThroughTheOutageOfOneEnd`.
