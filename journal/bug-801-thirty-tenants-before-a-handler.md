# Bug 801: 30 tenants wait for 5 s before a handler

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. At twice the capacity of a handler of 5 ms, the longest wait of each second was 3 to 8 s, and the median 1 to 3 s. Release 0.5.0 has 10 s.

**Cause.** A loop serves sessions without a backlog first. The meter takes an overtaken message for one that waits for something else, so the backlogs did not count as a queue.
The simulated loop served links in FIFO order, and so hid this. It shows once that loop uses the `TenantTurnQueue` of [bug 701](bug-701-share-follows-sessions.md).

**Fix.** A client's messages that remain after a release, and that could be dispatched, count whatever has overtaken them. A paused channel and a disconnected client still do not count.

| Simulated, twice the capacity, four seeds: admitted p99 | Before | After |
| --- | ---: | ---: |
| 20 tenants, handler of 5 ms | 0.7 to 1.4 s | 0.5 to 0.6 s |
| 30 tenants | 1.8 to 3.7 s | 0.6 to 0.7 s |
| 50 tenants | 3.4 to 5.5 s | 0.8 s |
| 100 tenants, handler of 2 ms | 5.7 to 7.0 s | 0.8 to 0.9 s |
| 100 tenants, worker of 2 ms | 1.9 to 2.2 s | 0.5 s |

Both columns have the fix of bug 701. The goodput stays at 99% or more.

**Rejected by reasoning.** Little's law over the releases would count the waiting sessions without asking them. But it would also count slow parallel work, which is bug 789.

**Cost.** An atomic addition for each release from a client's backlog.

**Test.** `TenantIsolationTest.OvertakenBacklogsCountAsAnOverload`.
