# Bug 844: after a repair, the only monitor had no checkpoint for a minute

**Found by** the tester of the fix of [bug 771](bug-771-first-trim-precedes-verification.md), a model, and by the simulator (`damage` seeds 9306081 and 9309111).

**Cause.** A copy that met damage counted like one without space: the log was trimmed, and the next attempt waited for a minute.

**Fix.** A replacement of the store ends that state.

**Test.** `CheckpointTest.StoreWhoseCopyHasMetDamageGetsItsNextCheckpointInTime`, and the tester's script.
