# An empty disk that ends its sync starts a second history

Found by the tester of the recovery fixes, a model. A missing monitor booted during a forced recovery, and the cluster served while an empty disk still synced.
At the end of that sync the leader stepped down, and watches that began after the recovery ended with `not_found`.

**Cause.** The synced monitor probed again, and still had the command. The logs in the replies were already in the command's history, so it took the next one.

**Fix.** It remembers the history of its first copy, and stays in it if that is the command's and no reply has a later one. It has acknowledged nothing in that history,
so it joins like a follower that installed its first copy and then lagged. A new command names a later history, and still starts it.

**Test.** `HistoryReplicaTest.RepeatedCopyStaysInTheHistoryOfItsCommand`, which failed before. No message changed.
