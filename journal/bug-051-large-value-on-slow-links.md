# A large value on slow links repeats elections

Found by the tester of the store's leads, a model. One value of 8 MiB on links of 10 Mbit/s never committed in 120 s, with 13 or 14 new terms.

There were two causes. Heartbeats waited about a second behind the value, in the socket and the link's queue. And each leader resigned as slow: its probes waited
behind the value, while it counted as busy only by applied bytes, of which there were none.

An interval without a commit, in which more than 64 KiB wait for one, now counts as busy, and its round trips are discarded. A leader with a slow link whose
commits continue still resigns. Counting every sent byte was rejected on paper, because the busy limit of 4 MiB a second is above such a link's rate.

That alone left 13 new terms. So a follower now counts 24 KiB of TCP progress within 300 ms, on its connection to the leader, as contact, and tells the leader with a
`confirm` reply of round 0, which counts toward no quorum. A paused leader's kernel transfers data too, so this ends 3.6 s after the last round. With both changes, the value
committed in 29 s with no new term (one run, at a load average above 100). Below 80 KiB/s for each follower, the rule does not apply:
at 2 Mbit/s, a value of 2 MiB had not committed after 120 s and 9 new terms (one run, at a load average of several hundred). No simulator has the byte counts that the rule reads, so the expected failure,
`test_large_value_below_80_kib_per_second_causes_no_election`, writes 1 MiB to real monitors on links of 500 kbit/s. It passed with 1 KiB, and with 10 Mbit/s (one run each).

Tests: `ElectionTest.BulkTransferCountsAsContactForAFewSecondsAfterTheLastRound`, and `SlowLeaderScenarioTest.LeaderStaysWhileItsLinkSendsALargeValue`. With the line removed that makes a transfer
count as contact, the first failed: the follower had no leader after 3 s, and had sent 7 of 31 replies. It calls the replica directly, so it does not cover
the server's polling of the connection's byte count.

A leader whose link needs over a second for each entry is no longer replaced during such a load.

## The remaining elections

Some runs still had a new term, 2 to 4 s after the write began. No packet was dropped. While the four connections competed for the link's queue, one or more delivered nothing for 1 to 2 s.
A follower that had suspected the leader once also never returned to it, because only an append did that, and the next one came after the value.

| Change, with 8 to 16 runs at once on four cores | Runs with a new term |
| --- | --- |
| None | 4 of 16 |
| A round restores a suspected leader, and the timeout is four round trips of the connection | 5 of 24 |
| That round, and 3 s of tolerance after a transfer with a round trip above 150 ms | 1 of 31. The follower's estimate rises too slowly |
| That round, and 3 s of tolerance after a transfer while the last round is 300 ms old (kept) | 0 of 36 |

Only received bytes count now. Acknowledged ones had counted too, so by reading, a follower that forwarded 80 KiB/s to a paused leader kept it for 3.6 s.
A paused leader whose kernel still has seconds of data to send is replaced up to 6.6 s after its last round.

Tests: `ElectionTest.TransferOnACongestedLinkExtendsTheTimeoutOfOneLeader`, `RoundOfASilentLeaderRestoresItUnlessItIsIsolatedOrLeadsNoMore` and `TransferWithPunctualRoundsDelaysNoFailover`.

## Open: other writes wait for the value

They wait for up to 30 s in that script, because the log is ordered and the value is one entry. No fix was built. One would split a value into entries that others can pass, with a
last one that assembles it. That changes what entries do and what a store holds, so it needs a gate, and watches and backups would have to follow. `SlowLinkKnownIssueTest` shows the wait.
