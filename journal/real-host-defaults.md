# Defaults for a real host

## Problem

A real host runs a dozen daemons beside other busy processes. Several mechanisms read the scheduler's run-queue delay, and served only benchmarks with 75 daemons on each core.
None can tell that crowd from a neighbor's compaction. Beside four busy processes, they raised the p99 of a replicated write from 13 to 35 ms.

## Decision

| Mechanism | Now |
| --- | --- |
| [Output holds](send-coalescing.md) of up to 32 ms | Deleted |
| [Sleeps](storm-cost.md) of up to 48 ms | Deleted |
| `RunClock` | Deleted. It had [a race](bug-928-run-clock-race.md) |
| The hot function list and the [prefetch tables](cache-misses.md) | Deleted |
| [A poll interval](wakeup-limiting.md) of up to 6 ms | Kept as `limit_wakeups`, and off by default |
