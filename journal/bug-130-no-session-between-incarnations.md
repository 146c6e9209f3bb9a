# Bug 130: `open_session` failed in `on_reset` after a slow incarnation write

**Found by** a tester of the clients, a model.

**Symptom.** With an `fsync` of 400 ms, the primary of `replicated_log` was retired, booted again, and never replicated another entry.

**Cause.** The fix of [bug 39](bug-039-retirement-waits-for-disk.md) ends an incarnation after 500 ms without the disk. That stopped the messenger as if it were
superseded, so `on_reset` could open no session, and no further notice followed.

**Fix.** After `end_incarnation`, a messenger accepts sessions and messages, and connects to nobody. They wait for the next incarnation, as they do during a boot.
A repeated `end_incarnation` does not reset them.

**Test.** `RetirementTakesEffectWhileTheDiskHangsAndTheNextBootFollowsItsRecovery`. It asserted the failure before.
