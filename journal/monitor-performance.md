# Monitor speed against etcd

Targets: twice etcd's 1 KiB writes/s at 256 in flight, twice its sync rate in 512 MiB, and half its failover time.
`docs/performance-monitors.md` has the final figures and the method.

## Start

The first run of the benchmark met two targets unchanged: a 1 GiB sync at 540 against 240 MiB/s, and failover in 59 against
1,081 ms. Writes were at 41,300/s (40,600 to 44,800) against 22,400 (22,000 to 22,500), or 1.8 times, on an idle machine.
On the shared development machine one binary gave anything from 12,000 to 34,000, so only idle figures decided.

## Roofline

| Resource | Measured cost | Bound on 1 KiB writes/s |
| --- | --- | --- |
| Disk bandwidth, 1.4 to 2.1 GB/s for five members | About 1.1 KiB in the log, and up to 1 KiB flushed | 130,000 or more |
| Latency, 256 in flight | 1.15 ms for a lone write | 220,000 |
| The leader's CPU | 44 us a write at the start and 28 us at the end; the profile puts 40% in the busiest thread | About 90,000 |

The final 58,600 is about 65% of the last bound. The profile is flat: the largest symbol is RocksDB's skip list insertion,
at 8% of the leader, and `malloc` and `free` together take about 10%.

## Attempts

Idle machine, median and range of 3 runs, 10,000 keys, unless stated. "Without" is the build of that day with only that
change removed; with all changes it gave 55,900 writes/s (55,700 to 60,300) and 134,000 reads/s (130,000 to 161,000).

| Change | Gain by itself | Kept |
| --- | --- | --- |
| A cache of recent writes in front of point reads, since two skip list searches were 40% of the apply thread | Without: 53,900 writes/s (52,400 to 56,300) with 0.17 cores more, and 119,000 reads/s (93,000 to 123,000). Less than the profile suggested. | Yes |
| Applying a commit 32 entries at a time. The guess was that all requests moved through the stages as one group | Without: 57,000 (55,400 to 58,600). No gain. | No |
| Fewer allocations and copies in apply | Not separable from the noise of the shared machine, and not measured alone on the idle one | Yes |
| `std::ranges::copy` for the command's bytes, as part of that | A byte loop in GCC 12, at 7.5% of the leader with 256 KiB values | Replaced by `memcpy` |
| The log in segment files | 14 to 18% on the shared machine: `monitor-log-segments.md` | Yes |
| A memtable of 8 MiB instead of 32 | 50,800 (47,900 to 52,600) | No |
| Huge pages through `GLIBC_TUNABLES` | One run, lost in noise | No |
| jemalloc through `LD_PRELOAD` | 63,900 writes/s (60,100 to 65,000) and 190,000 reads/s | No. The target is met without a new dependency, and its memory during a sync was not measured. |
| Compacting level 0 at 8 files instead of 4 | Loading 1 GiB of 64 KiB values, one shared run each: 4.7 instead of 6.0 bytes written for each byte, and 79 instead of 57 MiB/s | Yes |
| 4 KiB blocks and pinned level 0 filters, 200,000 keys | 32,800 writes/s (29,100 to 34,800) against 30,800 (29,700 to 31,200); reads 63,100 against 67,500. Both within the ranges. | Yes |
| After `OVERLOADED`, the client sends one request for each success or tick, not all of them every 10 ms | 256 values of 256 KiB in flight, one shared run each: 0.27 instead of 0.50 client cores | Yes |

## Gaps that remain

- **200,000 keys: 1.6 times etcd, not 2.** The digest needs each old value, and one thread reads them. Reading them ahead on
  another thread while the entry is replicated is the next step.
- **Large writes: equal to etcd, and 0.67 of it while loading 4 GiB.** Five members at 4.7 bytes for each byte and
  79 MiB/s write 1.9 GB/s, which is the disk's limit. Blob files were rejected without a run: their garbage collection
  rewrites the oldest quarter of the store at each compaction, and without it space is unbounded. Universal compaction was
  rejected because it can triple the space.
- **Sync** met its target at the first run and was not profiled.
- **A silent leader** is replaced more slowly than in etcd: `consensus-core.md`. In `monitor-storm`, pausing the leader
  stopped commits for 1.8 s.

## Elections under load

One run of `storm` with 5 monitors, on a machine that other jobs overloaded (replication p99 2.5 s): the monitors' logs
show the first election and no other, nor a pre-vote.

## A bug in the benchmark

Two of three etcd failover runs ended with a failed request before the kill. The likely cause was a gRPC channel to the
restarted member that was still in its backoff. The client now waits for the channel, and 3 runs of 3 then finished.

## Release 0.2.0: write amplification

Loading 4 GiB of 64 KiB values on an idle machine, one run each:

| Store | MiB/s | Bytes written per byte | Sync, MiB/s |
| --- | --- | --- | --- |
| Leveled compaction (the host took CPU time in this run) | 37 | 7.2 | 704 |
| Universal compaction at 20 sorted runs | 69 | 4.7 | 505 |
| Blob files from 4 KiB, kept | 141 | 2.6 | 581 |
| etcd | 77 | 2.1 | 379 |

Blob files had been rejected for RocksDB's unconditional collection. Running it only when the files exceed 1.5 times the
records removes that objection. They cost read speed, probably because Debian's build computes their CRC32C in software:
2,780 against 3,400 reads/s of 256 KiB, while such writes rose from 462 to 681. The first collector left obsolete files on
disk if a read overlapped its last round, which only the slow ThreadSanitizer build showed.

Reading a batch's old values on four threads, the "next step" above, gained nothing over 200,000 keys and was removed: 15,300,
9,700 and 8,500 writes/s with it, and 22,400, 8,400 and 9,800 without, on a busy machine. With it, the idle machine gave 28,500
against 31,600 for 0.1.0. Unpartitioned filters gave 37,800 against 38,200 writes/s, and 87,000 against 68,000 reads/s, but
their memory grows with the store.

One 10-byte put a second into a 300 MiB store wrote 681 GB a day. Flushing only after 8 MiB gave 1.02 GB. The kernel counts
a whole large folio for each small log write, so an idle log now evicts it first: 0.41 GB, in one run of 120 s.

Small reads and lone writes became 20 to 35% slower in this release. A profile of reads put 39% of the leader's event loop
in the kernel's `_raw_spin_unlock_irqrestore`, which suggests more wake-ups; the change that caused it was not found.

## Release 0.3.0

Targets: every figure of 0.1.0 again, and twice etcd over 200,000 keys. One comparison on an idle machine, medians of 3
alternating runs of 1 s, at 6971bb0:

| Figure | 0.1.0 | 0.3.0 | Met |
| --- | --- | --- | --- |
| 1 KiB writes/s over 200,000 keys; etcd 19,600 | 23,000 | 41,200 | Yes, 2.1 times etcd |
| 1 KiB reads/s over 200,000 keys | 70,900 | 82,300 | Yes |
| 1 KiB writes/s, 256 in flight | 41,100 | 42,400 | Yes |
| 1 KiB reads/s, 1 in flight | 2,940 | 2,950 | Equal |
| 256 KiB writes/s, 1 and 256 in flight | 246; 516 | 247; 685 | Yes |
| Load, MiB/s; failover, ms | 115; 47 | 159; 47 | Yes |
| 64 B writes/s, 1 and 256 in flight | 870; 60,700 | 743; 53,300 | No |
| 1 KiB writes/s, 1 in flight | 894 | 721 | No |
| 64 B reads/s, 1 and 256 in flight | 3,110; 161,000 | 2,920; 106,000 | No |
| 1 KiB reads/s, 256 in flight | 163,000 | 122,000 | No |
| 256 KiB reads/s, 1 and 256 in flight | 1,060; 4,020 | 870; 2,810 | No |
| Sync of 1 GiB, MiB/s | 914 | 601 | No |
| Peak MiB of the member that syncs; of another | 43; 193 | 49; 146 | No; yes |

These changes were measured only together on the idle machine, so the second column is the evidence for each, not its gain.

| Change | Evidence | Kept |
| --- | --- | --- |
| A cache of each key's version and hash (`SummaryCache`), in place of the read of the old value | The apply thread had the most CPU time, mostly in that read. Writes over 200,000 keys were 0.65 of those over 10,000 in 0.2.0, and are 0.97 | Yes |
| The flush on the thread of its input, and cached `Get`s on the node's thread | Lone reads had been 13% below 0.1.0, and are level with it | Yes |
| Three read threads | One was saturated by 256 KiB reads. They are still at 0.7 of 0.1.0, so this did not help them | Yes, for the reads over 200,000 keys |
| CRC32C by the CPU, through symbol interposition | The table-driven loop was the largest part of the read thread's profile. Debian's RocksDB calls it through the PLT, and has no option for it. The guess that it alone had slowed large reads and the sync was wrong: neither recovered | Yes, for the CPU time |
| After 16 client messages, a flush on the consensus thread too (later than 6971bb0) | With one flush after the burst, all 256 requests moved as one group. 64 B writes/s on a busy machine, without and with: 29,700 and 59,500; 54,800 and 81,300; 54,300 and 60,800. No change in reads | Yes |
| Cached `Get`s on the node's thread only up to 16 pending reads | 115,000 against 117,000 reads/s, with 1.7 instead of 1.35 cores, on a busy machine | No |
| jemalloc through `LD_PRELOAD`, idle machine | 130,000 against 122,000 reads/s, and 43,100 against 42,400 writes/s, although `malloc` and `free` are a quarter of the profile | No |

**What remains.** A pipelined read costs the leader about 10 us against 5 in 0.1.0. Each request is now parsed on a client's
thread and answered on the consensus thread, under one mutex, which is the price of the peer groups. A lone write makes
the same crossing. The cause of the slower sync was not found. Its
chunks are an eighth of those of 0.1.0, and large values come from blob files.

**Ranges and the largest store.** With 64 B values over 10,000 keys, 1 and 256 in flight: 743 (689 to 782) and 53,300 (48,600 to 54,500)
writes/s, and 2,920 (2,830 to 3,000) and 106,000 (102,000 to 114,000) reads/s. With 0.2.0 on a busy machine, a store of 15.5 GiB, with
values from 1 KiB to 16 MiB, synced under 1,000 writes/s with 233 MiB resident in the requester and 426 MiB in the provider. Loading its
16 MiB values peaked at 573 MiB.

## Release 0.3.0: the second attempt

`docs/performance-monitors.md` has the result, at ad86b80. Still below 0.1.0: 1 KiB lone writes by 9% (64 B: 678 against 854),
1 KiB pipelined reads by 14% (64 B: 135,000 against 133,000), 64 B pipelined writes by 14% (53,000 against 61,400), 256 KiB reads by 9 and 12%,
1 KiB lone reads by 2%, and the sync by 21%. Writes over 200,000 keys were 1.9 times etcd in this run (1.7 to 2.2 by pair), after 2.1 in the previous one.

Against 0.2.0, on a busy machine: lone reads 2,350 against 1,430, pipelined reads 126,000 against 111,000, pipelined writes 39,000
against 35,900, but lone writes 539 (501 to 563) against 613 (475 to 622). That comparison was not repeated on an idle machine.

### Roofline

On this virtual machine, waking a thread costs the waker 20 to 25 us, and the thread starts about 40 us later. So a `send` takes 22 us.

| Figure | Bound | Reached |
| --- | --- | --- |
| Lone write | One `fdatasync` of 350 us and 9 wake-ups in sequence, of about 60 us: 1,100/s | 711 |
| Pipelined read | The client's one thread, at 4.2 us (3.8 in 0.1.0): 240,000/s | 140,000 |
| Sync | The staging thread, 84% busy at about 900 MiB/s, half of it in `write`; plus 0.2 s for the start and the recovery: 900 MiB/s | 627 |

### Attempts

An idle machine, unless stated. One binary had a switch for each change. Runs of one variant differ by 10 to 15%, so smaller gains are not established.

| Change | With, and without it | Kept |
| --- | --- | --- |
| Client threads lock the node once for a batch of requests. Both threads had spent 10% of their time in `futex` | Reads/s with batches of 64 and 16: 121,000 and 111,000; without this and the next two changes, 75,500. 64 B writes/s with 64, 16 and none: 38,700, 30,900 to 32,600, 30,300 | Yes, 64 |
| A `Get` copies its value once instead of three times | Lone 256 KiB reads/s: 752 and 673. Pipelined 1 KiB: 111,000 and 106,000 | Yes |
| A read waits up to 500 us for an unfinished confirmation round | 111,000 and 106,000 | No: within the noise, and it adds latency |
| Confirmed reads are answered on the client's thread | 124,000 and 121,000; with batches of 16, 129,000 and 111,000 | No: a second flush path for 3 to 6% |
| Cached reads go to the read threads above a backlog of 16 (busy machine) | 136,000 and 140,000, with 43% more CPU time | No |
| Log writes and single applied entries complete on their lane | Lone writes/s: 643 and 591; the log alone, 608. Three runs on another machine showed no gain | Yes: the timeline shows the two saved wake-ups |
| The same for single reads | 726 and 752 reads/s of 256 KiB | No |
| A round goes first to the followers that have acknowledged | 591 and 614 lone writes/s | No |
| `glibc.malloc.mxfast=0` (busy machine) | 140,000 and 140,000 reads/s; 804 and 824 lone writes/s | No |
| The client passes responses by reference | Not measured alone | Yes |
| One sync request for 8 chunks, and no copy of whole records | 638 and 530 MiB/s, not measured apart | Yes |
| Chunks of 1 MiB again | 589 and 638 MiB/s. The chunk size was a wrong guess | No |
| Scans of 512 KiB instead of 2 MiB | 719 and 638 MiB/s, in one cluster each | No: each scan restarts the readahead of a cold store |
| CRC32C by interposition, measured alone | Lone 256 KiB reads/s: 752 and 605. CPU time of a pipelined one: 614 and 851 us. Sync: 638 and 554 MiB/s | Yes |
| Watches in an ordered map, with a compact array for each client's scans | The hash lookups (four prefix lengths for each write) and the scans had been a quarter of the consensus thread, and left its top symbols. The writer keeps 94.7, 99.1 and 99.5% (busy machine), against 93% | Yes |

### Profiles of the remaining misses

**A lone write.** Timestamps of every `send`, `recv` and `fdatasync`, as medians in us. Both versions send the same 13 messages from the leader.

| Step | 0.1.0 | 0.3.0 |
| --- | --- | --- |
| The client's send to a follower's receive | 165 | 228 |
| To the follower's log write | 98 | 117 |
| `fdatasync` | 358 | 368 |
| To the confirmation round | 155 | 140 |
| The round | 158 | 187 |
| Apply, to the response | 156 | 145 |
| To the client's next send | 93 | 110 |

The largest difference is the first step, which now runs on the clients' thread with cold caches. The rest is flat. For each write, the
leader's loops spend 34 us in `session` (11 in 0.1.0), 31 in `consensus` (8) and 29 in `malloc` (9), and no symbol has over 8. The log's
metadata, with its member list, is copied three times for each write, and each flush compares two member lists. Not tried: removing
those, and waking the leader's log thread after its sends. Each should give about 2%.

**A pipelined read** costs the leader 9.0 us (7.2): 3.1 in the kernel (2.4), 1.4 in `malloc` (1.5), 0.65 in `session` (0.29) and 0.75 in `monitor` (0.56).
The consensus thread does the most, because it both confirms and answers. The client needs 5.3 us (4.0) under the profiler, with 0.84 in the messenger (0.40).

**A 256 KiB read** is bound by the thread that encrypts and sends, at 87%, of which 54% is `send`. In 0.1.0 one thread also
collected the requests while it sent, and the followers' CPU time, which is that of the confirmation rounds, was about half.

**The sync.** Before these changes, the transfer took 1.14 s against 0.72, and the steps before and after it were equal. The staging thread was 84% busy (71%)
and the requester's loop 63% (54%), of which 9% (3%) sent requests. Two I/O threads of the provider added wake-ups. What remains after the changes was not profiled.

### The benchmark

The watch comparison had measured before any watch renewed its request, and its last control ran while the leader still held the
requests. It now writes through both waits. `make benchmark` had needed about two hours; its default is now one run of the documented rows.

## Release 0.3.0: the third attempt

Only local changes were tried, and no missed target was shown to be met. All figures are from a shared machine, with alternating runs under `taskset`.
CPU time is unsteady there too: one binary's apply thread took 9.7 and 14.0 us for a write in two runs less than a minute apart.

| Change | With, and without it | Kept |
| --- | --- | --- |
| A flag marks unwritten log metadata. A write copies it once instead of three times, and a flush no longer compares it | Leader CPU time for a lone write, with the next change too, 7 runs: 1,000 us (831 to 1,176) and 1,053 (885 to 1,134). No gain established | Yes: it removes work. The simulator's traces of 300 `core` and 60 `node` seeds are unchanged |
| RocksDB's counters are off on the thread that writes | Thread-local accesses, of the apply thread's user time in 2 profiles each: 2% and 5% | Yes |
| The leader wakes its log thread after its sends | Lone writes/s, 7 runs: 527 (433 to 711) and 540 (427 to 770) | No |
| Client batches of 128 requests instead of 64 | 64 B writes/s, 5 runs: 58,700 and 54,800, and 61,200 before all these changes. Leader CPU time: 23.2 us (22.2 to 27.0) and 26.7 (25.9 to 27.8) | No: no gain in rate |
| A memtable insertion hint for each key family | Skip list time relative to the monitor's own code, 2 profiles each: 1.47 and 1.30, against 1.53 and 1.43 | No: within the noise |
| Staging tables without incremental writeback | Sync, MiB/s, 3 runs: 790 (766 to 939) and 898 (852 to 917) | No |

Each flush still compares two member lists in `MemberDirectory::publish_changes`. Their indexes cannot replace that, because a new leader
can put another list at the same index, and the function is not among the profile's top symbols.

### Profiles

**A pipelined 64 B write**, 256 in flight, in us of CPU time. These are the faster of two runs of each version, which for 0.3.0 differed by half.

| Thread | 0.1.0, at 64,600/s | 0.3.0, at 69,000/s |
| --- | --- | --- |
| Leader, apply | 9.2: RocksDB 5.1, `monitor` 0.9 | 9.7: RocksDB 4.5, `monitor` 1.7 |
| Leader, consensus | 5.4: kernel 2.7 | 6.9: kernel 3.9 |
| Leader, clients | Part of the consensus thread | 4.7: kernel 1.6, `malloc` 1.2 |
| Leader, log | 1.1 | 2.8: kernel 2.1 |
| Follower, loop and log | 2.6 | 5.3 |
| Client | 3.0 | 4.6 |

The apply thread is the busiest, at 67%, so no thread is saturated. Its largest symbol is the skip list insertion, and the largest new one is
a hash table lookup, presumably that of `SummaryCache`. The other threads cost about twice as much, and half of the increase is in the kernel.
That suggests smaller groups of writes, each with its own `fdatasync`, messages and wake-ups, and the lower CPU time with batches of 128 agrees.
Group sizes were not counted. `consensus` and `session` together take 1.3 us of the leader's loops, against 0.5.

**The sync** of 1 GiB reached 885 MiB/s (882 to 911) against 1,052 (908 to 1,175), in 3 runs. Two profiles of each version, in ms of CPU time.
The first pair precedes the changes above.

| Thread | 0.1.0 | 0.3.0 |
| --- | --- | --- |
| The transfer's duration | 764; 889 | 948; 1,261 |
| Requester, staging | 700; 810 | 797; 1,126 |
| Requester, sealing | 377; 430 | 419; 466 |
| Requester, loop | 516; 587 | 578; 723 |
| Provider, scan | 560; 617 | 490; 777 |
| Provider, loop and I/O threads | 625; 668 | 1,030; 1,307 |

The staging thread is the bound in both versions, at 84 to 92% busy. Over 60% of its time is in the kernel, for buffered writes and their writeback,
and most of the rest is RocksDB's table builder and its copies. That code is the same in both, and its extra time is spread over all these parts;
the cause was not found. Building tables on two threads would raise the bound, and was not tried.

## Three releases in one run

The final code of 0.3.0, on an idle machine. Medians of three alternating runs, in operations/s.

| Figure | 0.1.0 | 0.2.0 | 0.3.0 |
| --- | ---: | ---: | ---: |
| Lone writes, 1 KiB; 64 B | 887; 850 | 697; 729 | 679; 738 |
| Pipelined writes | 47,600; 57,300 | 36,800; 54,800 | 45,500; 60,600 |
| Lone reads | 2,880; 3,000 | 2,430; 2,220 | 2,620; 2,770 |
| Pipelined reads | 172,000; 156,000 | 116,000; 107,000 | 136,000; 150,000 |
| Sync, MiB/s | 800 | 620 | 617 |

`make benchmark` ran from start to end in 17 minutes. Its messenger rows had compilers and simulators beside them, and `storm-overlap` failed there
with one `stalled`: the `peak` daemons were 25 s behind. New compilations were held back during the monitors' part, which gave the documented figures.

## Release 0.5.0: writes of 256 clients

With separate clients, the apply thread is the busiest, at about 30 us a write: three insertions into RocksDB's skip list take 29% of it, and two hash tables 17%.
No idle machine was available, and runs of one binary differed by half.

| Change | Result, three alternating runs | Kept |
| --- | --- | --- |
| Insert hints for the two retry records of each client | The apply thread's share of all CPU time was 26.6 to 28.5%, against 26.8 to 29.4% | No |
| No lookup in `SummaryCache` for the families that it never holds | Not measured. That lookup was 8% of the apply thread | Yes |
| The consensus loop polls for 500 us before it sleeps | Lone writes/s on shared cores: 167 to 201, against 296 to 408 | No |

A lone write still takes one `fdatasync`, three round trips and eight wake-ups in sequence. The confirmation round and the apply thread's hand-off were not removed.

On 16 shared cores, two alternating runs with 256 clients gave 18,400 and 20,300 writes/s against etcd's 11,200 and 11,500, and 15,300 and 16,300 two-key transactions/s against 5,300.
A sync of 768 MiB under 1,000 writes/s ran at 644 and 683 MiB/s with 59 MiB resident in the requester, where `dd` wrote 739 MiB/s.

## Release 0.5.0: the write buffer and the allocator

**Profile.** With 256 clients, each monitor's apply thread was 65% busy at 30 us a write. RocksDB's skip list took 40% of that, and the write cache 15%. The leader's two loops were each a third busy, so no thread was saturated:
256 requests in flight pass the stages one after another, and the rate is their number divided by the sum of the stages. On tmpfs the rate was the same, so the disk was no limit.

All figures here are from 16 cores of a machine whose other cores were compiling. Each cell lists alternating runs.

| Change | Writes/s without, and with it | Two-key transactions/s | Kept |
| --- | --- | --- | --- |
| `WriteBuffer`: another thread inserts 1 MiB of batches at once, and only the last version of each retry record | 20,600, 18,900, 19,700; 20,600, 21,800, 21,300. On a quieter machine 26,400, 30,500; 33,700, 33,300 | 23,500, 24,100; 26,900, 26,900 | Yes |
| Then applying 16 or 48 entries at a time, so that the stages overlap | 33,700, 33,300; 34,500, 34,300 and 32,800, 33,200 | No change | No, as in release 0.1.0 |
| Then jemalloc, preloaded into the clients too. `malloc` and `free` had become 30% of the apply thread, and 19% of the clients' loop | 32,800, 33,200; 33,000, 40,800 | 25,600, 26,800; 33,900, 33,100 | Yes, for `seqlink-monitor` alone |

The buffer took a lone write from 1,470 and 1,392 us to 1,330 and 1,262 us. It costs up to about 8 MiB, and a scan merges it. With jemalloc, the largest monitor of 10,000 starting daemons peaked at 142 and 146 MiB, against 130 and 137.

**Wrong at first.** Deletions that stayed in the buffer had lowered the collector's limit, but freed no file; it now drains the buffer first. And a snapshot that compared only the active generation could have hidden a later large batch
behind a sealed one, which reading the code showed.

### The sync from a cold disk

Earlier figures read the store from the page cache. From the device, 64 KiB values were copied at 30 to 46% of the rate of `dd`: the values lie in the order of their writes, and an iterator waits for each.

| Option | Result |
| --- | --- |
| Several threads scan separate ranges | Not built. It needs split points and a reordering buffer |
| Read the blob files ahead as a whole | Not built. It fails once the store exceeds the memory |
| After a slow read, list the next 16 MiB of blob references and pass them to `posix_fadvise` | Kept. 3 GiB: 236 to 435 MiB/s, or 46 to 93% of `dd` (one run each). 1 GiB on two cores: 168 and 159 to 285 and 313 MiB/s |

With values of 4,200 bytes, 512 MiB were copied at 155 MiB/s, or 28% (one run). Each needs its own small read.

### Not contained

- **A second process under a voter's name.** The messenger admits one incarnation of a name, so both processes cannot be connected while consensus decides. That needs a second name for a recovering monitor.
- **A large value on saturated CPUs.** The log write and the apply take an entry whole, and later entries follow it in order. Only a value that is split over several entries avoids that, which is a new log format.

### The final figures, and the limits that remain

`docs/performance-monitors.md` has the run on an idle machine. Release 0.4.0 was not run beside it, and that machine's wake-ups were slow: a loopback round trip took 83 us, against 22 us on the busy one.

| Target | Result | Roofline, and what limits it |
| --- | --- | --- |
| Writes of 256 clients at 3 times etcd | 1.9 times | The busiest threads, apply and the clients' loop, needed about 15 us a write in the last profile, which bounds the rate near 65,000/s. It is half of that, because 256 requests do not keep all stages busy at once. One client gets 37,200/s |
| A lone write at 2 times one `fdatasync` and two round trips | 8.0 times, or 4.1 with the `fdatasync` of five writers; equal to etcd | Three round trips, that `fdatasync` of 360 us, and four hand-offs to and from the log and apply threads of 40 us each make 770 us. That is 1.5 times the higher floor and 2.8 times the lower. The measured 1,650 us has no single cause (the timeline above). The confirmation round cannot go: without it, disks that are wiped in turn lose an acknowledged entry |
| 10,000 boots in 10 s, with no write above 100 ms | 11.8 s, 163 ms | [The handshakes](monitor-scale.md) alone need 7 s of the three CPUs. With 16 CPUs, 16,000 boots still had a write of 174 ms, so CPU shortage is not its only cause. That was not profiled |
| A sync of 32 GiB at 80% of the disk, in 1 GiB | 30 GiB at 54%, in 348 MiB | The disk had 77 GB free for both copies. At 3 GiB, the provider's one thread was 65% busy at 435 MiB/s, half of it copying, so it bounds the rate near 670 MiB/s. The large run was not profiled |
