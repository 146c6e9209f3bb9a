# Bug 806: a busy daemon that returns from a pause refuses more of its backlog

**Open, a regression, and not diagnosed.** Found in the [figures after the speed changes](figures-0.5.1.md#after-the-speed-changes).

**Symptom.** In `silent`, a source of `peak` is paused for 9 s, and then has 180,000 writes to send. In five runs with such a seed, it refused 32,000 to 42,000 of them. Release 0.5.0 refused 0 to 22,000 in the same pairs.
The three runs with details refused no write of a surviving source, and none had a violation.

In two of those five runs, the surviving writes also missed the guard of 150 ms: 352 ms during the pause on a quiet host, and 620 ms at the end of the partition on a host with much steal time, where 0.5.0 had 214 ms.
A second quiet run with the same seed had 105 ms.

**Suspects.** The [receiver's report](queue-report.md) and [send coalescing](send-coalescing.md). Neither was switched off for a run.

**It has no test.** `seqlink bench workloads/silent.toml --seed 52103` shows it on 32 cores.
