# Bug 776: the first writes of a sudden overload wait for over 1 s

A known issue of 0.5.0, found in the simulator. **It is open.** At four times the capacity, the client writes of the first 4 s have a simulated p99 of about 1.6 s.

**Cause.** A source on the dispatch thread starts what is due once in each round, so each round is four times as long as the last, and a client write needs five rounds.
Nothing may be refused until a backlog would take 0.9 s, and the round that shows this has already admitted more.

**Attempt.** [The receiver's report](queue-report.md) changed that p99 from 1,681 to 1,589 ms with a delay that ends at the release, and that variant was far worse on real processes.
A lower threshold conflicts with bug 703, in which waits of up to 0.92 s must not be refused.

**Test.** `SuddenOverloadKnownIssueTest.FirstWritesWaitForAtMostOneSecond` is the expected failure.
