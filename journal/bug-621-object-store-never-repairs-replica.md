# Bug 621: the object store left a replica without acknowledged writes

**Found by** a tester of 0.5.0. A daemon that reached no monitor for 20 s lacked 12 objects afterwards.

**Cause.** A primary repaired a replica only if the forward was never sent. It cancels the remaining forwards at the majority, so it never saw that the replica rejected them after waiting for their epoch.

**Fix.** Every forward without a reply starts a repair of that object.

**Cost.** The slowest replica of a write gets one more call, which asks for the version. That call follows the write on the same channel, so the data is not sent twice.

**Test.** `repair_writes_that_a_replica_has_rejected` in `test_object_store_outages.py`.
