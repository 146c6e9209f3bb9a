# Bug 801: 30 tenants wait for 5 s before a handler

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. At twice the capacity of a handler of 5 ms, the longest wait of each second is 3 to 8 s, and the median 1 to 3 s. Release 0.5.0 has 10 s.

**Cause.** Not proven. The real loop serves links without a backlog first, so their messages overtake the backlogs, which then do not count as a queue.

**Open.** No fix was tried.

**Tests.** None shows it. `TwiceTheCapacityTest` passes with 30 tenants, because the simulated loop serves links in FIFO order.
