# One flipped bit in the only monitor's log made its store unreadable

**Symptom.** After a clean stop, one bit of the last segment flips. The store holds every key. The start quarantined the disk, and `backup` and `reinstate` failed with the checksum error.

**Cause.** Every path to a store opened its log first, and loading a segment ended at its first invalid record.

**Fix.** Loading continues at the next complete write. The offline commands plan the same [repair](disk-repair.md) as a start, in memory.

**Tests.** `test_intact_store_of_the_only_monitor_survives_a_damaged_last_segment`, and `LogRepairTest`, which damages each byte of a log in turn.
