# Bug 138: a leader repeated a mark-down after its evidence had ended

**Found by** the cluster simulator, with seed 228242 of release 0.3.0. Its oracle was then changed to accept it.

**Symptom.** A leader's proposal of a mark-down is lost. The leader repeats it each second, or after a pause, and a daemon that has long been healthy goes down.

**Cause.** A proposal was repeated whatever the detector had concluded since.

**Fix.** The leader withdraws a proposal unless each of its mark-downs and retirements is among the current verdicts. A copy that is already in the log can
still commit, which no leader can prevent. So an administrator's request in that proposal gets `outcome_unknown`, as at a change of leader.

**Test.** `LostMarkDownIsRepeatedOnlyWhileItsEvidenceLasts`. The oracle judges each copy of a proposal at its own time again.
