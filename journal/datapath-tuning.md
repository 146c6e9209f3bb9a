# Tuning a saturated daemon

## Problem

With shards, replicated writes reached 0.61 of encrypted bare TCP on one core, and 0.35 on four ([shards.md](shards.md)). The targets were 0.8 and 0.5.

## Method

Two virtual machines were used, a Xeon (Emerald Rapids) beside compilers and an otherwise idle EPYC. On both, separate runs of
`seqlink-datapath-benchmark trial` differ by up to a third, which had hidden every gain below 10%. Two methods resolve 1 to 3%:

- A temporary switch selects a variant inside one process, in random order, for 30 ms at a time. Two identical variants differed by 1%.
- Several trials share the same cores, and all but one are stopped, in turns of 60 ms. Two identical programs differed by 2%.

## Roofline

A replicated write is six messages at the primary. These are microseconds of one Xeon core for each write, before the changes:

| Work | Time | Can it shrink? |
| --- | ---: | --- |
| Kernel: 1.4 sends, about as many reads, and their TCP processing | 13 | Only with fewer system calls. Bare TCP makes as many |
| AES-GCM for 12 KiB, the copies, and the benchmark's CRC | 3.3 | No |
| The library and the benchmark's handlers: 23,000 instructions, 145 of them atomic | 11 | By a few percent for each change |

So 0.8 of bare TCP's 17 us would need the library's work to fall by more than half. Halving the system calls gains as much, and that turned out to be possible.

## What each change gains alone

The figures are the CPU time for a write, with the change over that without it.

| Change | Case | Xeon | EPYC, three runs |
| --- | --- | ---: | --- |
| Polling between the sends of a flush | Replicated, 1 core | 0.78 | 0.79, 0.80, 0.84 |
| | Replicated, 4 cores | 0.87 | 0.89, 0.92, 0.92 |
| | Plain, 1 core; 4 cores | 0.79; 0.87 | |
| A flush ends with the links that it began with | Replicated, 4 cores | 0.88 | |
| `vzeroupper` after the CRC32C, in the library and the benchmark | Replicated, 1 core, unencrypted | 0.81 | |
| | The same, encrypted, where only the benchmark computes a CRC | 0.92 | |
| A memory limit counts its used bytes for each shard | Replicated, 4 cores | 0.98, with three of the attempts below | 0.97, 0.99, 0.99 |
| Submission queues, which existed already | Replicated, 4 cores | 0.92, 0.93, 0.93 | 0.96, 1.01, 1.02 |
| | Plain, 4 cores | 0.92, 0.95 | |

The submission queues stay: the earlier runs on the Xeon had been too noisy to show their gain.

### Polling between sends

A shard used to read all sockets, run all handlers and then send for all links. In that cycle, most of a backlog waits in socket buffers, where it saves
nothing. `FlushLimiter` sends for the 8 oldest links and polls again. The backlog then waits in the send queues, and each send carries more of it. The peers
answer in the same batches, so the reads fall too. Sends for each write fell from 1.4 to 0.9 on one core, and from 0.67 to 0.47 on four.

| Links between polls; other work in which the whole queue is sent | 1 core | 4 cores |
| --- | ---: | ---: |
| 32; 8 ms | 0.81 | |
| 16; 2 ms | 0.76 | 0.94 |
| 16; 4 ms | 0.77 | 0.90 |
| 8; 2 ms | | 0.91 |
| **8; 4 ms** | 0.78 with 8 ms | **0.87** |
| 4; 2 ms | 0.74 with 8 ms | 0.89 |

The risk was latency in an open loop, because new input now goes before older output. `peak` with its source pinned to one EPYC core has these p50/p99 in ms:

| Writes a second | Sending for all links | With `FlushLimiter` |
| --- | --- | --- |
| 20,000, which uses 0.95 of the core | 0.39/1.2, 0.43/2.2, 0.39/1.8 | 0.43/1.7, 0.46/2.9, 0.36/1.3 |
| 40,000 | 2.8/19, 3.0/13, 4.7/256 | 2.2/14, 1.8/12, 2.0/14 |
| 60,000, of which a tenth are refused; p50 only | 9.2, 5.9, 6.8 | 4.9, 3.5, 3.8 |

On the Xeon, at 14,000 to 28,000 a second, the two did not differ beyond their noise. A shard with I/O threads does not use the limiter, because they send while it reads.
So the default configuration on a machine with spare CPUs is unchanged.

**The same policy speeds up bare TCP.** The reference writes all its sockets after each poll, as it did when the targets were set. With `--flush-count 8`, it needs
0.80 of its CPU time on one EPYC core, and 0.93 on four. Against that, replicated writes reach 0.71 to 0.80 on one core, and 0.50 to 0.55 on four.

### A flush that never ended

A flush ran until its queue was empty. Three other shards add links about as fast as one sends, so it went on for most of a round, with one message for each send:
1.12 sends for each write, against 0.77.

### The CRC's vector state

The hottest instructions of the program were a `pxor` and a `movd` after the payload's check. ISA-L 2.30 has no `vzeroupper`, so its AVX-512 code for 256 bytes or more leaves the upper halves
in use. A CRC of 4 KiB followed by one SSE instruction takes 343 ns, and 91 ns with `vzeroupper` between them. IPsec-MB clears the state itself. The library computes a CRC
only with `Security::crc`, and a monitor for its files. The benchmark's check is the same function for every back end.

## What failed

| Attempt | CPU time |
| --- | --- |
| Looking for output and events only at a batched round's flush, which removes most of 21 calls for each write | 1.02 on one core, 1.01 on four |
| No prefetches in a batched round | 1.01 |
| Prefetching all channels of a session before its read; the next link's state before a send; before a dispatch | 1.01; 1.01; 1.02 |
| Prefetching the submitted messages; their payloads; the target's mutex | 0.99; 1.01; 1.01 on four cores |
| A flush bound of 8 ms within a round | 1.02 on four cores |
| `-O3` for the library | 0.99 to 1.02 on one EPYC core, 0.95 to 0.99 on four |
| Together: no reference count of the inbox for each forward, a prefetch of the next cached block, and no `std::optional` in two hot functions | 0.97 to 1.03. The first was reverted, because its pointer could dangle |

The wrong guess, again, was that single stalls in the profile can be removed. Most are stores that miss the cache, and they show at the next atomic operation or wide load. Removing that
instruction moves the stall to the next one. A prefetch of whole objects costs as much as the misses that it saves. The machines have no hardware counters, so this is an inference.

## The limit

On one core, the library now spends in user space what it saves in the kernel. On four cores, a write takes 14 to 16 us of user time on the EPYC, against 9 to 10 in the quieter runs on one core, and 5 for bare TCP.
Three quarters of the forwards and replies go to another shard. Each moves the target's mutex, a submission, reference counts and the payload between cores: an estimated 70 cache lines for a write, without the payloads.
The references never do that, because each of their threads uses only its own peers. For the same reason, one descheduled core delays every write of seqlink, but only a quarter of theirs: beside compilers, the ratios on four cores fall by half.
An application avoids both with `choose_shard`, if its replica sets allow it. Going further needs one session for each peer and shard, which would divide each batch by the number of shards.

## Results

Ratios from `seqlink-datapath-benchmark table` on the Xeon beside compilers: the medians of three sets of 2 or 3 runs. 0.4.0 has one set.

| Case | 0.4.0 | 0.5.0 | Target |
| --- | ---: | --- | ---: |
| Replicated, 1 core, against bare TCP | 0.36 | 0.80, 0.81, 0.80 | 0.8 |
| Replicated, 4 cores | 0.17 | **0.36, 0.45, 0.42**; 0.54 to 0.59 by CPU time on the EPYC | 0.5 |
| Plain, 1 core | 0.57 | 0.95, **0.87**, 0.94 | 0.9 |
| Plain, 4 cores | 0.25 | **0.53, 0.61, 0.64** | 0.65 |
| Replicated, 1 core, against ZeroMQ | 1.17 | 2.56, 2.47, **1.74** | 2 |
| Replicated, 4 cores, against ZeroMQ | 0.72 | **0.92, 1.79, 1.77** | 2 |
| Plain, 1 core; 4 cores, against ZeroMQ | 1.58; 1.20 | 2.9 to 3.4; 2.2 to 3.0 | 2 |
| From application threads, thousands a second | 223 | **308**, 452, **386** | 435 |
| Receiving; sending 4 MiB | 0.87; 0.81 | 1.01 to 1.24; 0.85 to 0.95 | 0.9; 0.85 |
| p50 with busy polling, against polling TCP | 2.7 without it | 1.24, 1.28, 1.27 | At most 1.3 |

The misses on four cores have the limit above. Application threads were not tuned further: two senders and two shards use 1.9 to 3.4 of their four cores, because they wait for each other.
