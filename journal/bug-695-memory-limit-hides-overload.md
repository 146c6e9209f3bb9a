# Bug 695: `is_overloaded` ignores the memory limits

Found by a tester of 0.5.0, a model. With small limits, a source that drops work only while `is_overloaded` is true had an admitted p99 of 5 to 6.7 s.

**Cause.** The memory limits refused messages before any was late, so the queue formed in the source.

**Fix.** `is_overloaded` is also true once the memory limits have refused messages for a running peer for four target delays, or for one if that repeats. It stays true until 37 ms have passed without a refusal, because a source with a queue is refused again right after each writable event. The load generator is unchanged, and the script's p99 is 1.0 s.

**Tests.** `AdmissionTest.IsOverloadedKeepsWaitsShortWithSmallMemoryLimits`.

[The receiver's report](queue-report.md) has the design, its costs and the failed attempts.

**Later.** On four cores of a heavily loaded machine, the script passed in only 2 of 8 runs, both before and after the fixes of bugs 811 to 851. Its p99 was 1.2 to 7.8 s before them, and 1.3 to 8.2 s after.
That is not diagnosed, and it was not repeated on idle cores.
