# A write took effect after the removal of its grant was confirmed

**Found by** the tester of guards, a model.

**Symptom.** With no fault, a write committed after the removal of its grant in 828 of 1,200 rounds.

**Cause.** The leader checked the applied policy, and ignored a change that it had proposed and not yet applied.

**Fix.** Writes, map changes and membership requests wait in one queue while a change of the policy is in the log and unapplied, or
the leader has applied no entry of its term. So the applied policy is the one that precedes their entries. The map and membership
services propose later than they accept, so a revocation waits for their answers. A daemon's status counts as revoked from the
moment of the proposal.

A check at the apply was rejected because it changes what an entry does. Predicting the policy from the pending changes was
rejected because a pending change may be a retry without effect.

**Tests.** `AccessOrderTest.WriteBehindTheUnappliedRemovalOfItsGrantIsDenied`, and the three cases with `TheRevocationOf`.

**Cost.** Each change of the policy delays writes by one commit, and so does the start of a term. A revocation can delay them for as
long as a membership request takes, which is about 1 s beside a member that answers and stores nothing.
