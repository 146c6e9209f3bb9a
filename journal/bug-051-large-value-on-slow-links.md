# A large value on slow links repeats elections

Found by the tester of the store's leads, a model. One value of 8 MiB on links of 10 Mbit/s never committed in 120 s, with 13 or 14 new terms.

There were two causes. Heartbeats waited about a second behind the value, in the socket and the link's queue. And each leader resigned as slow: its probes waited
behind the value, while it counted as busy only by applied bytes, of which there were none.

An interval without a commit, in which more than 64 KiB wait for one, now counts as busy, and its round trips are discarded. A leader with a slow link whose
commits continue still resigns. Counting every sent byte was rejected on paper, because the busy limit of 4 MiB a second is above such a link's rate.

That alone left 13 new terms. So a follower now counts 24 KiB of TCP progress within 300 ms, on its connection to the leader, as contact, and tells the leader with a
`confirm` reply of round 0, which counts toward no quorum. A paused leader's kernel transfers data too, so this ends 3.6 s after the last round. With both changes, the value
committed in 29 s with no new term (one run, at a load average above 100). Below 80 KiB/s for each follower, the rule does not apply.

Tests: `ElectionTest.BulkTransferCountsAsContactForAFewSecondsAfterTheLastRound`, and `SlowLeaderScenarioTest.LeaderStaysWhileItsLinkSendsALargeValue`. With the line removed that makes a transfer
count as contact, the first failed: the follower had no leader after 3 s, and had sent 7 of 31 replies. It calls the replica directly, so it does not cover
the server's polling of the connection's byte count.

A leader whose link needs over a second for each entry is no longer replaced during such a load.

Of two later runs, one beside sanitizer tests had one new term, and the other none. Small writes still wait for the value, up to 28 s.
