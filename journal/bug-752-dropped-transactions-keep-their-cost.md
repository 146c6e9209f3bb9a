# Bug 752: dropped transactions kept their cost in the queue of turns

**Found by** the tester of the fixes of bugs 606 and 682, which together caused it. No release has it. After a client exited with thousands of prefix deletes pending, its tenant's next transaction waited 5 to over 10 s.

**Cause.** Removing an item did not undo the cost that it had added to its tenant's position.

**Fix.** The tenant's position returns to that of its first removed item, and its later items move up.

**Test.** `FairQueueTest.DroppedItemsCostTheirTenantNothing`.

The tester also measured a cost of 682's fix: deletes of empty prefixes fall from about 16,000 to 1,000 a second, because each counts as 64 MiB.
