# Bug 861: the estimate of a rebuild's space omitted the log

**Found by** the tester of the fix of [bug 841](bug-841-rebuild-without-space-blocks-all-keys.md), a model.

**Symptom.** With 520 MiB free beside a store of 400 MiB, a write met a damaged record. Each rebuild then filled the disk, and no key was served.

**Cause.** The replay writes every value of the log on top of the checkpoint's copy.

**Fix.** The estimate includes that log.

**What remains.** A rebuild from a whole log has no estimate, as before checkpoints, and the measurement can be 200 ms old. No key is then served until an operator frees space. That has no test.

**Test.** `CheckpointTest.RebuildNeedsSpaceForTheOverwrittenValuesOfTheLog`, and the tester's first script.
