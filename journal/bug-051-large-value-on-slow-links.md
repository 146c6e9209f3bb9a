# A large value on slow links repeats elections

Found by the tester of the store's leads, a model. One value of 8 MiB on links of 10 Mbit/s never committed in 120 s, with 13 or 14 new terms.

There were two causes. Heartbeats waited behind unsent socket data, which is a matter of the links. And each leader resigned as slow: its probes waited
behind the value, while it counted as busy only by applied bytes, of which there were none.

An interval without a commit, in which more than 64 KiB wait for one, now counts as busy, and its round trips are discarded. A leader with a slow link whose
commits continue still resigns. Counting every sent byte was rejected on paper, because the busy limit of 4 MiB a second is above such a link's rate.

Test: `SlowLeaderScenarioTest.LeaderStaysWhileItsLinkSendsALargeValue`. A leader whose link needs over a second for each entry is no longer replaced during such a load.
