# Bug 858: a start with little free space deleted the checkpoint that a damaged store needed

**Found by** the tester of the fix of [bug 839](bug-839-checkpoint-fills-the-disk.md), a model. That fix caused it, and it lost a value.

**Cause.** A process knows of damage only after its own verification, and the deletion came first.

**Fix.** No checkpoint is deleted for space before the store is verified. A start on a nearly full disk verifies the store itself. The status says when a rebuild waits for space.

**Test.** `CheckpointTest.StartOnAFullDiskKeepsTheCheckpointOfAStoreWithADamagedRecord`, and the tester's scripts. With `writes`, the monitor exits on the full disk and keeps the checkpoint, so that script passes only with one more start after the space is freed.

**Cost.** Such a start reads the store once. A full disk with a damaged store may not start until an operator frees space.
