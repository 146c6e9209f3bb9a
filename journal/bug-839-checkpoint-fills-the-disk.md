# Bug 839: checkpoints filled the only monitor's disk

**Found by** the tester of the fix of [bug 771](bug-771-first-trim-precedes-verification.md), a model. That fix caused it.

**Symptom.** With writes of 100 MiB/s on a disk that meets the sizing of release 0.5.0, the monitor exited with `No space left on device`, and sometimes could not start again.

**Cause.** The free space was checked only when a checkpoint was due. A failed check then started a verification, during which the whole log and the old checkpoint were kept.

**Fix.** The monitor measures the free space every 200 ms. Below a reserve, it ends a copy and deletes the checkpoint at once. Only a whole log is kept for a verification.
A start on a nearly full disk deletes the checkpoint, unless it finds damage.

**Tests.** `CheckpointTest.ShortageOfSpaceEndsTheCheckpointBeforeTheNextIsDueAndKeepsNoLog` and `StartOnAFullDiskDeletesTheCheckpointUnlessItIsNeeded`.
In one run each of the tester's script, the peak was 1,744 of 2,600 MiB and 831 of 1,000 MiB. Without checkpoints, the tester had measured 1,516 and 835.

**Cost.** A shortage of space can delete the last copy of a record that has decayed since the last verification. The first version did so at every start: [bug 858](bug-858-restart-deletes-the-needed-checkpoint.md).
