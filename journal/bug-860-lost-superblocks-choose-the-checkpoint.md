# Bug 860: a disk without superblocks preferred its damaged checkpoint

**Found by** a tester of the monitors' fixes, a model. [An earlier fix](disk-repair.md#a-disk-without-superblocks-chose-its-damaged-store) caused it.

**Cause.** Of two stores at one position, the start chose the later, and a checkpoint is always later.

**Fix.** It chooses the later one only if that passes a verification.

**Test.** `StoreRepairTest.DiskWithoutSuperblocksPrefersTheIntactOneOfTwoEqualStores`, and the tester's script.
