# Bug 604: a leader confirmed no write after a repair of its store

Two testers of 0.5.0 let a write meet a damaged block of a leader that could not resign. After the repair, every write ended with `outcome_unknown`, a watch skipped a change, and `status` exited with 0.

**Cause.** The first pending write waited for an entry that the new store already held, and blocked all later ones. Waiting watches advanced past that entry.

**Fix.** [A repair installs its store as a sync does](one-way-to-install-a-store.md), which also gives the cost. A damaged monitor that wins an election during its copy now also resigns to an intact voter.

**Test.** `StoreRepairTest.RepairedLeaderEndsItsPendingRequestsAndConfirmsLaterWrites`.
