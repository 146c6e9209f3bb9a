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

## Results

Release 0.5.1 against the commit that deleted them, alternating on 32 otherwise idle cores. The deletions were measured together, so what each one costs by itself is known only from the entries above.

**Busy neighbors.** 40 daemons, one source of 8,000 replicated writes a second, and four busy processes at the daemons' nice value share two cores. Medians and ranges of nine runs.

| | 0.5.1 | Now |
| --- | --- | --- |
| p50, ms | 2.6 (1.2-4.9) | 1.4 (1.1-4.0) |
| p99, ms | 15.7 (9.4-26.7) | 12.1 (10.7-14.9) |
| CPU time for a message, µs | 20.7 (18.1-22.3) | 22.3 (21.4-22.6) |

The worst runs are gone, but the medians lie within the old range. Without the busy processes, both had a p99 of 0.8 to 1.3 ms. On two cores of a heavily loaded machine, three pairs gave 11 to 29 ms before, and 16 to 17 after.

**`silent`,** three seeds. Pairs are `replication`/`peak`. Nothing was refused, and no verdict was false.

| | 0.5.1 | Now |
| --- | --- | --- |
| Surviving p99 in the partition, ms | 78/115; 86/109; 29/37 | 75/128; 75/130; 27/31 |
| The same in the pause | 71/235; 67/53; 57/101 | 53/90; 62/55; 66/155 |
| Quiet p99, ms | 10/12 (with steal time); 2.7/3.9; 2.0/2.7 | 2.6/4.5; 1.9/2.9; 2.3/3.4 |
| CPU time for a message, µs | 66.4; 67.4; 67.3 | 68.6; 68.5; 69.3 |

**`storm-full`,** shortened to 20 s with its reset and its restart, three seeds. No run had a violation.

| | 0.5.1 | Now, `limit_wakeups = true` | Now, `false` |
| --- | --- | --- | --- |
| Quiet p99 of `replication`, ms | 38; 11; 21 | 5.6; 6.3; 3.5 | 3.3; 3.4; 2.6 |
| Its p99 in the reset, ms | 185; 130; 132 | 90; 94; 86 | 105; 84; 78 |
| Its p99 in the restart, ms | 2,114; 1,980; 2,013 | 2,416; 2,215; 2,147 | 2,550; 2,282; 1,980 |
| Recovery from the restart, s | 5.5; 5.7; 5.4 | 6.6; 5.9; 5.6 | 6.4; 6.2; 5.5 |
| Refused writes of `peak` | 25,223; 5,692; 6,755 | **37,591; 63,848; 7,269** | **54,268; 33,811; 12,181** |
| False verdicts | 0; 0; 0 | 0; 3; 0 | 0; 0; 2 |
| CPU time for a message, µs | 91.2; 89.6; 90.0 | 94.6; 96.0; 91.2 | 95.5; 94.0; 90.6 |

So a message costs 2 to 3% more CPU time in `silent`, and 1 to 7% more in `storm-full`. The crowded machine has lower latencies until its CPUs saturate, and then refuses more writes of its busiest daemons.

`limit_wakeups` itself gained nothing here. It stays for now, because [its earlier measurements](wakeup-limiting.md) were of lasting saturation, which these runs do not repeat. If those no longer hold, delete it too.
