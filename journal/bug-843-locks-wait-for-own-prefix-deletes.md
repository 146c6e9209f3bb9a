# Bug 843: locks waited behind all of their own tenant's prefix deletes

**Found by** the tester of the fix of [bug 809](bug-809-many-puts-fill-the-apply-queue.md), a model. That fix caused it, and no release has it.

**Symptom.** Beside 300 prefix deletes of its own tenant, a lock or a transaction of three keys took 4 to 6 s instead of 0.24 s.

**Cause.** Such a transaction now took a turn, and one tenant's turns keep their order.

**Fix.** A transaction of up to 8 keys that reads no value needs no turn while the log has fewer than 512 pending writes. That adds at most 4,096 keys. Beyond that, it takes its turn as before.

**Tests.** `AdmissionTest.SmallTransactionPassesThePrefixDeletesOfItsOwnTenant` failed before. `FloodOfSmallTransactionsTakesTurns` checks the bound.
