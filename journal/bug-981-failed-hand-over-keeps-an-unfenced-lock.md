# Bug 981: a failed hand-over left a held lock without a writer

**Symptom.** With the followers paused, `hand_over` returned `outcome_unknown`, and its deletion of `KEY.writer` committed afterwards. `is_held` stayed true, as the header allowed.
A holder that continued to write would not have been fenced by the next take-over.

**Cause.** The lock was released only after a successful deletion.

**Fix.** An unknown outcome releases the lock too. Every other error of the deletion means that the writer is still stored, or that the lock is lost.

**Test.** `TakeOverTest.HandOverWithUnknownOutcomeEndsTheLock`.
