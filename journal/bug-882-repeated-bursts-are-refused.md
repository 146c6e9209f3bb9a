# Bug 882: repeated bursts were refused below the capacity

Found by a tester, a model. A regression from [the receiver's report](queue-report.md). 20 daemons each started 30 calls every 4 s at a handler of 5 ms, which is 0.75 times its capacity.
Up to 1% were refused, and none with release 0.5.0. **Partly fixed.**

**Cause.** A burst counts as draining if it has arrived within one target delay after a release from a short queue. But the first release of a burst can already find a long queue. The first burst passed
because its idle time looked like a stall, which counts only once in 4 s. A later one started an overload, whose limit then lasted until the next burst.

**Fix.** An idle time of three target delays counts like a release from a short queue. A shorter one does not, because the queue of a loop that is behind runs empty in each round.

With real processes, an overload started in none of six runs of 32 s, against all three before. In the simulator, 160 of 11,258 calls were refused, and now none.

**Open.** A burst that takes longer to arrive, or that overlaps another, looks like [a sudden overload](bug-776-sudden-overload.md). With bursts at random times, 7% of the calls were refused, and the others waited for up to 3.4 s.
Release 0.5.0 refused none, with waits of up to 5 s. If each burst takes 400 ms to arrive, the simulator refuses 30%.
No fix was tried: a longer tolerance lengthens the first waits of every real overload.

**Tests.** `AdmissionTest.RepeatedBurstsBelowTheCapacityRefuseNoCall` fails without the fix. `AdmissionKnownIssueTest.LongerBurstsBelowTheCapacityRefuseNoCall` is the expected failure.
