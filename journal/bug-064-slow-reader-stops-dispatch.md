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

**A late slow reader.** A tester of the fix for several slow readers, a model, showed that it was incomplete: with six readers on 16 Mbit/s that start 0.3 s apart, workers waited in `reply` for 2 to 30 s. There were two causes.

- Once the first backlogs filled the watermark, a later one could not grow to 32 MiB, so its replies were neither refused nor deferred. It now counts the session's unanswered requests, at the size of the present reply.
- Each new backlog counts as draining for 750 ms, and used that time to fill the rest of the limit, where the gate closes for everyone. While the other memory fills the watermark, a thread now waits behind one deferred message.

A grid of 36 simulations has 6 or 10 readers at 2 or 8 MiB/s, with 8 to 40 reads of 16 MiB each, which start 0, 0.3 or 2 s apart. A worker replies. The figures are a small write's longest wait.

| Version | Runs above 5 s | Longest |
| --- | ---: | ---: |
| Before | 12 | 17.7 s |
| Unanswered requests count | 8 | 17.7 s |
| And a thread waits whenever the watermark is full (not kept: beside readers that keep up, writes waited up to 0.6 s longer) | 2 | 7.0 s |
| And a thread waits if it is full without the draining backlogs | 4 | 7.4 s |

With starts 2 s apart, the longest wait fell from 11.7 to 1.1 s. One run became worse by more than 0.1 s, from 1.8 to 2.6 s. The cost is that the slow readers' excess is rejected sooner: up to 292 of 400 reads within 20 s, against 96.
`BacklogTest.LateSlowReaderStopsNoWrite` fails without the first change, and `SlowReadersThatStartInTurnStopNoWrite` without the second.

**Open: many readers.** Backlogs that drain within 8 s are never slow, and those under 32 MiB are never refused, but enough of them fill the watermark. So do replies that are not those of calls.
In the same grid with readers at 53 MiB/s, writes wait for up to 16 s. If handlers reply, they wait for up to 8 s, also beside slow readers, because a handler cannot wait before it defers.

All reads of such a burst are dispatched before the size of any reply is known, and the write is behind them in the worker's queue. In `BacklogKnownIssueTest.ManyReadersThatKeepUpStopNoWrite`, the expected failure,
the replies are 1.56 times the limit, and the links need 1.1 s for that excess. So the write waits for over 1 s, or replies fail although every reader keeps up, which breaks P4's "admitted work finishes".
Only a bound on the dispatch avoids both. [That needs the replies' sizes in advance](limits-of-memory.md#reserved-replies).
