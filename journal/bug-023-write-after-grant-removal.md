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

**Two regressions,** from the tester of access, a model. In the one queue, a write waited for one commit for each queued change of the policy: 3.7 s beside 128 threads that added
grants, and its 10 s timeout beside 600. And a revocation also waited for member list queries, 1 s each beside a hung follower, so 27 of 40 revocations failed.

- Once the policy is applied, all other queued requests start before its next change. A write also overtakes a revocation that is not yet proposed.
- Changes of grants are proposed together, while the applied policy and all pending writes together are below the limit of the grants. Only administrators send them, and no grant affects those.
- A revocation does not wait for a member list query, whose keys are checked again at its answer.

The tests are `AccessOrderTest.WriteWaitsForOneOfManyQueuedRevocations`, `WriteOvertakesARevocationThatWaitsForAMapChange`, `ConcurrentGrants*` and
`RevocationDoesNotWaitForAMemberListQueryAndEndsIt`. Revocations still take one commit each.
