# Bug 38: healthy daemons go down under a shortage of CPU

Found by the tester of starvation, a model.

## How it showed

With 30 daemons on two cores, healthy ones went down with `no_progress`.

## Cause

A daemon counted acks behind its own unread input as a stall, and accused itself. Only late timers counted as a shortage, and a sleeping
thread's timers are on time.

## Fix

The fifth and sixth rows of [bug 70](bug-070-starvation.md).

The first version excused every silence under a shortage: in the audit's `storm`, nine daemons that were paused for 30 s stayed up. A
shortage now excuses silence only if it also delays the statuses.

## Test

`BadPathTest.AckBehindThePeersOwnBacklogIsNoTransmitStall`, `CpuShortageDetectorTest`, `OverloadDetectorTest` and
`DaemonsThatWaitLongForACpuStayUpAndADeadOneDoesNot`. No run of the two-core workload had a false mark-down afterward. Dense cold starts
were not run again.
