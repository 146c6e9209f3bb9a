# Bug 200: after a short outage on a lossy path, a replay stayed slower than the load

**Symptom.** At 80 ms with 1% loss, sessions with 500 kB/s delivered 200 to 330 kB/s after a cut of 8 s, and were up to 23 s late 30 s later. Plain TCP was 0.06 s late.

**Cause.** One late batch with a retransmission ended the scheduler's slow start. Its window then grew by 1/128 in each round trip, and each further loss shrank it.

**Fix.** [One limit for each connection](replay-pacing.md#one-limit-for-each-connection) replaces the scheduler. Loss shortens only the queueing delay that it allows,
and it never writes more slowly than new messages arrive.

The reproducer now has 0 of 12 sessions late. The worst delay is 0.06 s, and that of plain TCP 0.04 s.

**Tests.** `ReplayProgressTest.BacklogOnALossyPathDrainsAlmostAsFastAsWithoutAnOutage` and `ReplayLimiterTest.RandomLossDoesNotLowerTheRate`.
