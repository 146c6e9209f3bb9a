# A monitor could not delete its leftover staging store on a full disk

**Found by** the tester of the store's leads, a model.

**Symptom.** Every start exited with `ENOSPC`, beside 61 MiB that it would have deleted next.

**Cause.** RocksDB writes a manifest when it opens, and the deletion came after that.

**Fix.** If there are leftovers, the live log and store are opened read-only, and the leftovers are deleted before any write. They stay if that open fails, because `reinstate` can use them.

**Test.** `test_leftover_store_is_deleted_on_a_full_disk`. The original script passes.

**Cost.** Such a start reads the log twice.
