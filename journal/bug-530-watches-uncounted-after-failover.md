# Bug 530: idle clients' watches did not count after a failover

A client reports its number of watches to the leader. A new leader had none of those numbers, and an idle client whose own monitor had survived never sent it again. Its tenant could then exceed `max_watches` without end.

| Option | Verdict |
| --- | --- |
| Each follower repeats the counts that it has forwarded | Not built. It never sees those of a busy client, which asks the leader directly |
| Every client reports periodically | Not built. 30,000 idle clients would load the leader permanently |
| The leader refuses new watches until it has the counts | Not built. It cannot know when it has all, and every wait for a lock would pause after a failover |
| A stream's heartbeat carries a number that changes with the leader, and the client then reports | Kept. It replaces the report that followed a client's other requests every 2 s |

The heartbeat follows the new leader's first read index at once. The clients of one monitor spread their reports at 4,000 a second, so 6,000 take 1.5 s.
A watch with a full buffer has no stream, so it reports each second.

**What the quota means.** It counts the clients that the leader hears from. One that is cut off cannot be told from one that has exited, whose watches must stop counting, and it keeps its watches when it returns. A failover is such a cut,
for the time of one report. `WatchQuota` bounds what each monitor holds meanwhile.

**Test.** `QuotaTest.LeasesAndWatchesOfAllClientsOfATenantCountTogether` no longer lets the clients send requests, and kills two leaders.
