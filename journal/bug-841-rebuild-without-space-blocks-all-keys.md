# Bug 841: without space for a rebuild, one write to a damaged record blocked every key

**Found by** the tester of the fix of [bug 771](bug-771-first-trim-precedes-verification.md), a model. That fix had brought [bug 727](bug-727-write-blocks-the-only-monitor.md) back.

**Cause.** A monitor with a checkpoint omitted the trial of writes, although the rebuild had no space.

**Fix.** The rebuild counts as possible only while the measured free space suffices for it. Otherwise writes have their trial, and the rebuild waits for the space.

**What remains.** If the checkpoint has unknown damage too, a write that first meets the store's damage blocks the keys. A trial of every write would prevent that, for 35 to 65% of the throughput.

**Test.** `CheckpointTest.WriteOfADamagedRecordIsRefusedUntilTheRebuildHasSpace`, and the tester's script.
