# Bug 702: `storm-full` fails

Found by a tester of 0.5.0, a model.

## How it showed

With 2,400 daemons on 32 cores, the recovery from the restart of 120 took 10 to 13 s, which exceeds P3's 10 s. 63,000 to 592,000 writes were refused.

## Cause

The load left four cores, and the restart's 23,400 first connections needed 80 CPU-s. So the machine was saturated for the whole recovery. The scheduler then gave the two busiest daemons
the share of any other thread, under a tenth of a core.

## Fix

[Cheaper handshakes](own-tls-handshake.md), a cheaper load, and [the changes of the storms themselves](storm-cost.md), which also lists the measurements and what remains.
**The violations are gone in three of three runs, and the refusals remain:** 2,600 to 19,100 ([figures](figures-0.5.1.md#after-the-speed-changes)). So the bug stays open.

## Tests

`ManySubscriptionsTest`, `SessionFirstStartTest`, `SessionWithoutAddressTest`, `SessionReconnectTest.CloseIsNotAnsweredWithAPendingAck`,
`StartupPacerTest.BeginsSeveralDialsInEachWakeupAndCatchesUpAfterLongWaits` and `WakeupLimiterTest.LightLoopSleepsLongFromALongWaitUntilTheCpusHaveIdleTime`.
The workload itself needs 32 idle cores, and has no test.

## Cost

A daemon with many peers learns of a first boot, or of a peer's readiness, up to 1 s later, and of a restart up to 0.3 s later. On saturated CPUs, a lightly loaded daemon answers up to 48 ms later.
The map takes 8 more bytes for each daemon, and up to an eighth of spare rows while it grows.
