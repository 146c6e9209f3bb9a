# Bug 806: a busy daemon that returned from a pause refused more of its backlog

A regression, found in the [figures after the speed changes](figures-0.5.1.md#after-the-speed-changes). **The regression of the refusals is fixed.**

**Symptom.** In `silent` with seed 52103, a source of `peak` is paused for 9 s, and then has 180,000 writes to send. It refused 32,000 to 42,000 of them, and release 0.5.0 refused 0 to 22,000.

**Who refuses.** The load generator, once it has 20,000 requests queued for one peer. The busiest peer gets a quarter of the writes. A trace of the source showed that the generator starts
up to 750,000 writes a second while the sessions accept nothing, and about 100,000 while their answers keep the loop busy. So the refusals measure how soon the sessions move after the reconnect.

**Cause.** The reconnects make the loop wait for a CPU, so [send coalescing](send-coalescing.md) holds its output for up to 32 ms. A replay starts with 2 KiB, and its budget follows the rate that it has delivered.
With a hold before each write, that rate hardly grew. Each grant of credit waited for a hold too.

**Fix.** While a link's messages wait for credit or for a replay's budget, the loop writes them at once, as it does for a bulk transfer.

**Measurements.** On 32 quiet cores, with the partition shortened to 10 ms and the pause at second 1. The first four rows ran alternately, and the last on another host of the same type.

| Build | Refused |
| --- | --- |
| Release 0.5.0 | 3,904; 16,632; 0 |
| Before the fix | 14,791; 31,846; 31,551 |
| That, without the senders' windows | 34,109; 34,103; 32,338 |
| That, without coalescing | 7,386; 0; 0 |
| With the fix | 0; 19,954; 0; 8,074; 0; 0 |

So the first suspect, [the receiver's report](queue-report.md), was a wrong guess. On four shared cores with 41 daemons, both releases refused 41,000 to 63,000, so a small workload does not show the difference.

**Cost.** None above the noise in the first 14 s of `storm-overlap` with its first three faults: the `replication` stream refused 6 to 22 writes against 12 to 42, and the runs checked 8.22 to 8.29 million messages against 8.20 to 8.28.

**Not explained.** The surviving writes missed the guard of 150 ms in two of five full runs: 352 ms on a quiet host, and 620 ms with much steal time. The shortened workload cannot show that, because all builds then need 0.7 s to fail over.
Nor was the fix measured on the refusals of bugs [702](bug-702-storm-full-fails.md) and [703](bug-703-refusals-in-overlapping-storms.md).

**Test.** `CpuShortageTest.BacklogUsesSeveralGrantsOfCreditWithinOneHold` fails without the fix. It covers the wait for credit. The replay's budget, which the same predicate covers, has only the workload.
