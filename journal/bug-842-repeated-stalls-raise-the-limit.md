# Bug 842: repeated stalls raised the limit of `send_wait` without a bound

Found by a tester, a model. A regression from the fix of [bug 811](bug-811-send-wait-stalls-after-late-sample.md). With stalls of 4 s in every 8 s, the wait rose from 0.3 to 12.5 s.

**Cause.** The second stall looked like the wait for a batch, so its limit was kept. Each later stall added to that limit, and renewed it.

**Fix.** A stall at the kept limit shows that the peer waits for no batch. The limit is then cut as usual, and no stall counts as such a wait for a minute.

**Cost.** A receiver whose batches grow beyond the kept limit stalls its sender for 3 s or more at each long batch of that minute.

**Test.** `AdmissionTest.RepeatedStallsLeaveNoLongWaitsOfASendWaitLoop` fails without the fix.
