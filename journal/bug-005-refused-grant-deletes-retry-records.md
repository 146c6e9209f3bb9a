# A refused grant deleted retry records, and a write applied twice

**Found by** the tester of the store's leads, a model.

**Symptom.** With the grant list at its limit, a client wrote `first`, made 32 requests and had an `add_grant` refused. A delayed
copy of its write then applied again, over another client's `second`.

**Cause.** `apply_once` deletes the finished results, and returns at the refusal before it stores `first_pending_number`.

**Fix.** The leader no longer proposes a change that the policy's limits refuse. Since the fix of bug 23 it knows the policy that
precedes each entry, so its check is exact. The refusal waits for a read index, like a missing grant.

Reordering `apply_once`, as the report suggests, changes the digest of entries that earlier releases have applied. Clearing
`first_pending_number` in such entries was rejected too: a client that only changes grants would never free its results.

**Test.** `AccessOrderTest.RefusedGrantKeepsTheRetryRecordsOfItsClient`.

**Cost.** The leader copies the policy once for each change of it. A leader of an earlier release still has the bug.
