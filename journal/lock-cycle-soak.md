# The 30-minute lock-cycle soak

## Problem

A deadlock between a connection's replacement and a busy application lock can take minutes to appear, and so can a leak.

## Method

```sh
tests/integration/messenger/soak/run_soak.py build/release/bin OUTPUT_DIRECTORY
```

The workload is `workloads/lock-cycle.toml` with the same lock and fault schedule, reduced from 48 daemons to 5 so that it
fits about 4.5 cores. All five, not two, run at peak: each sends and receives 40,000 messages/s. Each holds its handlers' lock
for 150 ms of every 700 ms. One daemon drops its connections every 500 ms, and one is marked down and has its sessions
reset every 4 s. With 4 peers a daemon, the wake-up limiter (32 peers) is not active.

The script samples `/proc` every 2 s, and a preloaded library samples the allocated heap. The trend is the median change
between twentieths of the run, extrapolated to the whole run. Its limits were set before the runs: 4 MiB of anonymous memory,
512 KiB of heap and 2 descriptors. All runs shared a 32-core machine with builds and other benchmarks.

## Runs

| | Run 1 (`cbd590b`) | Run 3 (`81366bc` with the recorder fix) |
| --- | --- | --- |
| Messages checked | 353,105,271 | 366,812,713 |
| Messages/s for each daemon | 39,165 | 40,688 |
| Daemon cores | 4.5 | 4.2 |
| Connections replaced while a handler was blocked | 26,888 | 28,203 |
| Stalls and other violations | 0 | 0 |
| Longest reconnect | 1,608 ms | 207 ms |
| Slowest second, messages/s of all daemons | 9,613 | 160,727 |
| Refused operations | 3,081,361 | 0 |
| Descriptors: median, maximum, trend | 19, 23, 0 | 20, 24, 0 |
| Anonymous memory, median of the first and last quarter | 28-40 MiB, 70-86 MiB | 23-37 MiB, 31-55 MiB |
| Its trend | **14-31 MiB: failed** | -0.4 to 2.3 MiB |
| Allocated heap, and its trend | Not sampled | 4.7-4.9 MiB, 260-360 KiB |

Run 1 was starved of CPU time for about 90 s in all, while the machine's load average passed 600. Its memory was not flat.

Run 2 added the heap sampler and was stopped after 7 minutes. The allocated heap was only 5 MiB, so most resident memory is
what glibc keeps after the queues' peaks. But the heap grew by 2 KiB/s. heaptrack attributed that to the benchmark's
recorder, which indexed every latency record of the run, and showed no growth in the library. The index is now bounded.

Run 3 had that fix, a later library and a quieter machine, so it does not show which of them flattened the resident memory.
Resident memory still rises in steps after a queue peak (one daemon went from 33 to 55 MiB). The remaining growth of the heap was
not attributed; the recorder keeps a record of each of a daemon's 720 sessions.

## Release 0.4.0

Two runs of 1c35f59 had six cores of their own, beside builds on the others. **Both failed the limit on the trend of anonymous memory,** each for one of five daemons. The second ran twice as long, to tell a leak from a plateau.

| | 30 minutes | 60 minutes |
| --- | --- | --- |
| Stalls and other violations | 0, in 367,064,114 messages | 0 |
| Anonymous memory, median of the first and last quarter | 21-24 MiB, 24-27 MiB | 23-26 MiB, 25-28 MiB |
| Its trend, against 4,096 KiB | 1,120 to 3,200, and **4,400** | 1,520 to 2,320, and **5,600** |
| Trend of the allocated heap | 180-280 KiB | 340-400 KiB |
| Trend of the descriptors | 0 | 0 |

In the longer run, the daemons grew by -0.7 to 0.9 MiB from the second quarter to the last. In the one that failed, the largest mapping had 15,516 KiB at minute 10 and 15,496 KiB at minute 59,
and one other grew by 2 MiB in the last ten minutes. Its memory rises in small steps and falls in large ones, which the median change overstates. That argues against a leak
beyond the heap's growth, which is still not attributed. The check and its limits are unchanged.

## Release 0.5.0, with three shards

The workload had `dispatch_threads = 3`, and 3,000 writes a second for each daemon instead of 10,000, to fit two cores beside builds. With two cores there are no I/O threads.
With 4 peers a daemon, no flush is long enough for `FlushLimiter`. **Neither run had a stall or another violation, and both failed the limit on the heap's trend.**

| 30 minutes | Before [the tuning](datapath-tuning.md) | After it |
| --- | --- | --- |
| Messages checked | 115,182,696 | 115,193,495 |
| Connections replaced while a handler was blocked | 8,702 | 8,714 |
| Longest reconnect | 163 ms | 170 ms |
| Trend of the allocated heap, against 512 KiB | **1,260 to 2,420** | **1,300 to 3,520** |
| Trend of anonymous memory, against 4,096 KiB | 2,080 to **4,560** | 800 to 3,440 |
| Allocated heap, median of the first and last quarter | 14-15 MiB, 16-17 MiB | 14-15 MiB, 16-17 MiB |

The heap grows by about 1 KiB a second, under 2 dropped daemons a second and a reset every 4 s. The first tests did not find the cause:

| Guess | Test | Result |
| --- | --- | --- |
| The threads' block caches fill slowly | The second run [empties unused caches](block-cache.md) | No change |
| The same | 160 s without block caches | The heap is 3 MiB smaller, and still grows by 0.5 to 0.9 KiB a second |
| `mallinfo2` counts glibc's per-thread caches as allocated | 18 minutes of each build with `glibc.malloc.tcache_count=0` | Still about 0.7 to 1 MiB of growth |
| A leak | heaptrack, between seconds 30 and 195 | The benchmark's recorder grows by about 0.2 KiB a second. No site of the library grew steadily, but the payload blocks vary by over 1 MiB, which could hide the rest |

### The cause: two bounded caches

Two caches fill slowly, and each of those tests removed at most one. **Neither is a leak.** A preloaded library counted the live bytes at each `malloc` and `free`, and read
`get_heap_block_bytes` and each thread's cache. The table has the growth in KiB from the first eighth of a run to the last: one run each, as the mean of five daemons on two cores.

| | Three shards | One shard | Three shards, no block caches | 0.4.0 |
| --- | ---: | ---: | ---: | ---: |
| Length of the run, s | 770 | 770 | 550 | 770 |
| `mallinfo2`, which the soak checks | 1,092 | 1,769 | 265 | 177 |
| Blocks of `block_cache.cc` | 816 | 1,493 | | |
| Freed, but counted by `mallinfo2` | 204 | 135 | 202 | 117 |
| All other live allocations | 71 | 260 | 64 | 78 |

So the shards are not the cause. The 260 KiB came in a step while another run shared those cores, and have the size of a thread's send buffer. 0.4.0 had such a step for a while too.

1. **The main thread's block cache.** A thread caches only the sizes that it has allocated. The load daemon's main thread allocates one block of 72 KiB, for its payload pool. Later it closes sessions,
   and so frees received payloads of 64 KiB, which have that size class. It never allocates one again, and its few stores never complete the interval of 32,768 that would empty the cache.
   After 600 s, the five main threads had stored 4 to 16 blocks, which is 1.1 KiB a second. The loops' caches held 0.4 to 1.4 MiB each, without a trend in 250 s.
   **The bound is 2 MiB for a thread, and no block is cached while all blocks exceed 12 MiB.** With many more 64 KiB writes, 9 of 10 main threads reached 28 blocks, or 2,016 KiB, within 150 s, and none exceeded that.
   At the soak's rate that takes about 30 minutes, so the growth looked linear.
2. **glibc's per-thread caches,** which explain the freed bytes. They hold at most 7 chunks of each of 64 sizes, or 235 KiB for a thread. With three shards, they grew by 89 KiB between the first two eighths, and by 17 KiB between the last two.

The remainder is 0.1 KiB a second, as in 0.4.0. jemalloc's profiler, with a sample for every 512 bytes, attributed 0.06 KiB a second to the recorder's `HandleState` of each session.
In 250 s without block caches, the library's sites that grew most were queued payloads, ring slots and threads' send buffers, which rose and fell with the load. A leak of a few bytes for each connection would be below that resolution.

In 0.5.0 the soak therefore failed, and its check and limits are unchanged. [The later fix](bug-743-block-cache-fills.md) lets a thread store only as many blocks of a class as it has allocated.
It was not tried then, because it adds a counter to the path of every message, whose speed had already been measured for the release. Allocating the payload pool on another thread would only hide the effect from this benchmark.
