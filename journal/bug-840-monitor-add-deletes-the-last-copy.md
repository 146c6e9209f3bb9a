# Bug 840: `monitor add` deleted the checkpoint before the new monitor had a copy

**Found by** the tester of the fix of [bug 771](bug-771-first-trim-precedes-verification.md), a model.

**Symptom.** A record had decayed unnoticed. The learner's sync met it after the checkpoint was deleted, and the value was lost.

**Fix.** The checkpoint and the trial of writes depend on the number of voters, not of members. A learner votes only once it has its copy.

**Test.** `MemberCountCheckpointTest.OnlyAClusterOfOneVoterHasACheckpoint`, and the tester's script.
