# Bug 64: one slow client stopped all delivery

Found by the tester of overload, a model: beside a reader on 16 Mbit/s, another client completed nothing for 39.8 s.

**Cause.** That of [bug 63](bug-063-paused-reader-stops-dispatch.md). The client made progress, so it was never stuck.

**Fix.** A slow backlog closes the gate only at the limit, and replies to calls beyond its bound fail with `unavailable`. See [the design](backlogs.md) for what remains.

**Tests.** `ReadBacklogTest.OneSlowReaderStopsNoWrite`, and `ReaderThatKeepsUpGetsEveryReply` against needless failures. The script's longest wait is 0.01 s, on CPUs that were 99% busy.

**Cost.** A caller that asks for over 392 MiB beyond its window at once, and reads under about 49 MiB/s, has some calls rejected.

**Several slow readers (open).** A backlog under 2/3 of the bound is never refused. In the simulator, five readers with 240 MiB of reads each, at 6.7 MiB/s, delay small writes by over 1 s.
Refusing replies to calls from a slow backlog of 32 MiB on, while the watermark is full, ended that after the first 500 ms. It was built with the second attempt at
[bug 67](bug-067-deferred-forward-pauses-source.md), and is not merged. It does not help against readers that are never slow: ten whose backlogs drained in 3 s delayed the writes for about 5 s.

`BacklogKnownIssueTest.SeveralSlowReadersStopNoWrite` is its expected failure.
