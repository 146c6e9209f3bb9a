# Bug 929: slow writes in the quiet seconds after a fault

**How it showed.** With about one seed in three of `silent` and `slow`, the stream `peak` had a p99 of 0.6 to 1.3 s, or refusals, in seconds that the report counted as quiet.

**Cause.** With those seeds, a source of `peak` is itself a fault's target. Its load is an open loop, so a pause of 9 s leaves it 180,000 writes behind. Its sessions have recovered after 0.13 s, which ended the fault's seconds, but it then has to start all those writes.

That was reproduced with 30 daemons on four cores, and one source of 20,000 writes a second that pauses for 9 s:

| Second after the pause | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Writes completed, thousands | 92 | 81 | 50 | 20 |
| p50 of the writes scheduled in it, ms | 1,678 | 671 | 0.5 | 0.4 |
| Refused | 1,057 | 2,089 | 0 | 0 |

Release 0.5.1 gave the same picture. The source used 1.2 cores meanwhile, so its loop was probably saturated. The refusals are the load generator's: its queue for one peer holds one second of load.
A closed loop on the same cores reaches 217,000 writes a second, so a deep backlog costs about twice as much for each write. Why was not examined.

**Fix.** The error was in the report; **the source is no faster than before.** A fault's seconds now last while its targets' own operations are slow, and much slower than those of the other sources, for at most 10 s. `backlog_s` counts them.
They move from the `quiet_*` figures to that fault's, so the survivors' waits in them now count against the fault. In that run, `backlog_s` is 3, and the quiet p99 fell from 1,208 to 6 ms. No check of P3 uses these seconds.

**Test.** `ReportTest.SecondsInWhichATargetCatchesUpBelongToItsFault`.
