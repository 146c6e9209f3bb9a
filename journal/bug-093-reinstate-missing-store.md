# A repaired disk could not be reinstated after a start without its store

**Found by** the tester of the store's leads, a model.

**Symptom.** `reinstate` found no quarantined data after the operator had copied `db-2` back.

**Cause.** The new log took the first number above the existing directories, which was that of the missing store.

**Fix.** New numbers also exceed those in the old superblock. If that is missing too, a single directory is taken for a log whose store had the next number.

**Test.** `test_missing_database_can_be_copied_back_and_reinstated`. The original script reads 100 of 100 keys.

**Cost.** None.
