# Bug 63: one paused daemon stopped all delivery

Found by the tester of overload, a model: a daemon with 64 reads of 16 MiB paused, and writes of 4 KiB waited 19.8 s.

**Cause.** One session could defer the whole watermark, and the gate stayed closed for replies that could not drain.

**Fix.** A backlog has a bound, and a stuck one closes the gate only at the limit. See [the design](backlogs.md), with the failed variants.

**Tests.** `ReadBacklogTest.OnePausedReaderStopsNoWrite` and `ReadersThatPauseInTurnStopNoSmallWrite`, with replies from workers and from callbacks.
The script's longest wait is 0.01 s, on CPUs that were 99% busy.

**Cost.** Workers wait from 392 MiB on, not from 912. Once stuck peers hold 15/16 of the limit, deferrals for healthy peers fail.
