# The leader's evaluations on their own thread

## Problem

The leader evaluated all daemons four times a second under the node's mutex. With 10,000 daemons, `seqlink-detector-benchmark` showed calls of 8 ms in an idle cluster,
and 58 ms after a power loss, on a busy machine. Commits, reads and the reports of unanswered probes all waited for those calls.

## Decision

`BackgroundDetector` runs the `FailureDetector` and the `SlowDetector` as tasks on one thread, with a copy of the map. The tasks get the map's updates and the statuses in
their order of arrival, so the detectors themselves are unchanged.

| Alternative, not built | Why not |
| --- | --- |
| A read lock on the one map | The next epoch, which may hold a flag, would wait for the evaluation |
| Only the `FaultLocator` in the background | The passes over all daemons and reports would stay under the mutex |
| The `UnresponsiveDetector` too | Its work is linear in the suspects only, and it would queue behind an evaluation |

The leader still parses each status under the mutex, and copies the map once after its election.

## Results

`seqlink-map-benchmark --daemons 10000 --clients 0`, alternating, on 16 cores of a busy machine. A third run of the earlier build printed no result within its 36 s.

| | Before, two runs | After, three runs |
| --- | --- | --- |
| Slowest write while idle, ms | 37; 40 | 32; 50; 23 |
| Slowest write in each of three mark-downs of 500, ms | 46 to 99 | 37 to 83 |
| All daemons start, s | 4.9; 3.6 | 7.2; 3.8; 5.1 |

The machine's noise is as large as any gain, and as the slower starts. That benchmark has no power loss, where the evaluations are longest.

## What failed

The simulator now finishes the tasks one step later on some monitors. That broke the bound of 1 s for a crash with one witness, for two reasons:

- A repeated refusal that arrived during an evaluation did not count as urgent, because the result that asked for it was not back yet.
- The end of the confirmation time waited for the next periodic evaluation. It now schedules its own.

Neither fix alone passed the test. Sending the repetition 25 ms earlier did not either, and was undone.
