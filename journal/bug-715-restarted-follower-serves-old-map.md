# Bug 715: a restarted follower gave new clients an arbitrarily old map

Found by a tester of 0.5.0. About one new client in ten got the map of the follower's shutdown, with a replaced placement and without a fence, for 1.7 to 3.6 s.

**Cause.** A follower counted as current for 1 s after it had learned of a leader, and the first heartbeat was compared with epoch 0. A follower that had been cut off
had the same flaw. One that had been paused compared the first heartbeat with the one from before its pause.

**Fix.** After a start, a sync, or 2 s without a leader, a follower sends no update and no heartbeat until its map has reached an epoch that the leader has named.
The previous heartbeat counts only if it is under 1 s old. An ordinary election changes nothing.

**Cost.** After a longer outage, a follower is silent for one more round trip to the leader.

**Tests.** The three `SubscriptionsTest.FollowerThat...SendsNothingBeforeItHasCaughtUp`. That fixture's follower now gets a heartbeat first.
