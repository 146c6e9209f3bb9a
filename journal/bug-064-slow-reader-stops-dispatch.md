# Bug 64: one slow client stopped all delivery

Found by the tester of overload, a model: beside a reader on 16 Mbit/s, another client completed nothing for 39.8 s.

**Cause.** That of [bug 63](bug-063-paused-reader-stops-dispatch.md). The client made progress, so it was never stuck.

**Fix.** A slow backlog closes the gate only at the limit, and replies to calls beyond its bound fail with `unavailable`. See [the design](backlogs.md) for what remains.

**Tests.** `ReadBacklogTest.OneSlowReaderStopsNoWrite`, and `ReaderThatKeepsUpGetsEveryReply` against needless failures. The script's longest wait is 0.01 s, on CPUs that were 99% busy.

**Cost.** A caller that asks for over 392 MiB beyond its window at once, and reads under about 49 MiB/s, has some calls rejected.

**Several slow readers.** A backlog under 2/3 of the bound was never refused, so five readers with 240 MiB of reads each, at 8 MiB/s, delayed small writes by over 1 s.
Now a slow backlog of over 32 MiB also refuses replies to calls while the watermark is full. `ReadBacklogTest.SeveralSlowReadersStopNoWrite` failed without that, and
`SlowReadersBelowTheWatermarkGetEveryReply` guards against needless failures. The cost: 19 of those 75 reads are rejected, where none was.

In a grid of 72 simulations, with 4 to 10 readers, 8 to 30 reads each and 4 to 16 MiB/s, a write waited over 1 s after the first 2 s in 49 runs before, and in 7 now.
All of those 7 have 7 or 10 readers.

**Open: many readers.** Backlogs that drain within 8 s are never slow, and those under 32 MiB are never refused, but enough of them fill the watermark. So do replies that are not those of calls.
`BacklogKnownIssueTest.ManyReadersThatKeepUpStopNoWrite` is the expected failure. A bound on requests in progress by their expected reply bytes would prevent it after a session's first burst.

**Open: a late slow reader.** A tester of the fix for several slow readers, a model, showed that it is incomplete. Six readers on 16 Mbit/s each start 0.3 s apart, with 40 reads of 16 MiB pending. Once the first backlogs fill the watermark,
a later one cannot grow to 32 MiB. So its replies are neither refused nor deferred, and the workers wait in `reply` for that one reader: 2 to 30 s. Some waits began at a backlog of 64 or 80 MiB, and are not diagnosed.
In the simulator, writes also waited with the whole send limit in use and no worker waiting for the late reader, which is not diagnosed either.
No fix was attempted. `BacklogKnownIssueTest.LateSlowReaderStopsNoWrite` is the expected failure.
