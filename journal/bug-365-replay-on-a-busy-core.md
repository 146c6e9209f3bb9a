# A replay fell to its minimum rate on a busy core

**Found by** running `BenchTest.PartitionBetweenTwoZonesBreaksOnlyTheConnectionsBetweenThem` on an oversubscribed core.

**Symptom.** After a partition of 7.5 s, daemons that shared a core with 10 busy loops had replayed a third of their backlog after 29 s.
That is about the minimum rate, which ends a backlog in 120 s.

**Cause.** `ReplayLimiter` allows what TCP has delivered within the delay limit, at first 50 ms. If the I/O thread polls later than that, the socket is empty
for most of the interval. The measured rate was then the thread's, and each window was smaller than the one before.

**Fix.** The window doubles if a poll is later than the delay limit and finds every byte acknowledged without a retransmission.

| Three runs each, together on that core | Recovery |
| --- | --- |
| Before | Unfinished after 29.5 s |
| After | 21.7 to 23.4 s |

**Test.** `ReplayLimiterTest.ThreadThatPollsLateStillFillsMostOfTheLink`. With a poll every 600 ms, the replay used 7% of the link, and now uses over 60%.

**Cost.** While polls are late, the link's queue may reach twice their interval.
