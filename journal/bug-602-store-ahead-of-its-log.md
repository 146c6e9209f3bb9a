# Bug 602: a monitor rejoined with the store of a history that was given up

Two testers of 0.5.0 let a follower repair its store from a peer that was ahead of its log. After a forced recovery, it skipped the entries of the new history, and answered `not_found` for a confirmed write.

**Cause.** The repair did not tell the replica, and the node skipped entries by their index alone.

**Fix.** [A repair installs its store as a sync does](one-way-to-install-a-store.md), which also gives the cost.

**Test.** `DamagedRecordTest.StoreOfAnEndedHistoryIsNotInstalled`, and the check `store_beyond_log` after each step of the simulator.
