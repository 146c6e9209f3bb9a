# A read returned a value that was written after its grant's removal

**Found by** the tester of guards, a model.

**Symptom.** With busy CPUs on the leader, a list returned such a value in 160 of 10,708 rounds.

**Cause.** The node's thread checked the grant, and a read lane took its snapshot later.

**Fix.** Each change of the policy checks the reads of the running batches, and marks those that it denies. No write follows a change
of the policy before the node's thread has seen it (bug 23), so that covers every snapshot. A batch that ends after the leadership
is refused whole, because a follower's store can be ahead of the policy that it knows.

A single check at the batch's end, as the report suggests, misses a grant that is removed and given again. Reading the policy from
each snapshot would parse up to 2 MiB for each batch.

**Test.** `AccessOrderTest.ReadGetsNoValueFromBetweenTheRemovalAndTheReturnOfItsGrant`.

**Cost.** Reads that run during a change of the leader are retried.
