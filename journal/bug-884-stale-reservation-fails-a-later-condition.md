# Bug 884: an unused reservation failed a later condition

**Found by** a tester of the fix of [bug 824](bug-824-recovery-renumbers-confirmed-map-value.md), a model. That fix caused it, and no release has it.

**Symptom.** Several writers raced under one `map_epoch` condition. After a later change of the leader, the first conditional write created an empty epoch, and failed on it.

**Cause.** The winner's command reserved the next epoch for a loser that was waiting. The loser failed its condition, so the next leader inherited that reservation.

**Fix.** A call gets no reservation from a proposal that changes what its condition names. If that condition holds after all, the call gets one from the next proposal, which costs a commit.

**Test.** `RecoveredMapTest.ElectionAfterARaceAddsNoEpoch` fails without the fix.
