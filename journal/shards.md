# Shards

## Problem

A primary with 200 peers reached 0.43 of encrypted bare TCP on one core, and 0.20 on four. It made one system call for each message however far it
was behind, and each of its cores wrote to every peer's socket.

## Design

A `Shard` has the steps of a round and no dispatch thread. `ShardThreads` or the application's loop drives it.

- A round is batched if it has 8 ready peers or tasks, or follows one with 32 handlers. It flushes at its end, or after 2 ms. A smaller round flushes after
  each peer, because its messages would rarely share a system call.
- A batched round leaves the output for another shard's peer to that shard. If a handler has kept the owner from flushing for 4 ms, the sender writes it.
- Such a send goes to the peer's `SubmissionQueue`, which shares the peer's mutex. Whoever takes that mutex for the `Peer` applies the queue first, so
  order, sequence numbers and refusals are those of a direct send. One mutex for each shard was not built: a status query would wait for a whole flush.
- A `SendBatch` is written by its own thread, so it needs no handoff.

## Results

A KVM guest with 32 Xeon cores at 2.1 GHz, while compilers ran. Thousands of 4 KiB writes a second, one run each, from
`seqlink-datapath-benchmark trial [--pattern replicate] [--threads 4] [--backend tcp]`.

| Case | Bare TCP | Before (8b450461) | With shards |
| --- | ---: | ---: | ---: |
| Replicated, 1 core | 70 | 30 | 43 |
| Replicated, 4 cores | 556 | 110 | 197 |
| Plain, 1 core | 200 | 97 | 130 |
| Plain, 4 cores | 1,473 | 441 | 708 |

A second run of the second row gave 181. On one core, a replicated write takes 1.4 sends instead of 3.0, as with bare TCP.
`SendBatch` raised two application threads from 237,000 to 554,000 writes a second, and their p50 from 0.04 to 0.9 ms.
Busy polling lowered the p50 of one replicated write at a time from 63 to 43 us. Polling bare TCP had 38.

## What each change gains alone

Four cores, medians of four alternating runs, of a later build with `-O3` and a switch for each variant.

| Variant | Replicated | Plain |
| --- | ---: | ---: |
| One flush for each round | 168 | 645 |
| The owner also writes the socket | 180 | 730 |
| Also submission queues (chosen) | 185 | 716 |
| Also moving the submitted messages, with prefetches | 186 | 728 |

**The submission queues gain nothing measurable here.** An earlier set of runs had them 4% behind. A probe on an EPYC machine had gained 1.49 times from
mailboxes, and transfers between its cores may cost more. A more precise method later showed a gain of 5 to 8% on this machine, and none on an EPYC ([datapath-tuning.md](datapath-tuning.md)), so they stay.

## Wrong guesses

The guess was that cache misses dominate. These are CPU times for a replicated write, from a harness that runs the daemon and its peers in alternating
rounds. Two identical programs differed by 1%, and the quartiles of each ratio were 3 to 10% from its median.

| Attempt | Ratio |
| --- | ---: |
| Prefetching the next peer's state while reading, dispatching and flushing | 0.98 to 1.02 |
| Huge pages for the heap | 0.97 |
| Submission queues within one shard | 1.04 |
| Looking for output only at the flush | 0.99 |
| Vector stores instead of `rep stos` | 0.99 |
| `-O3` with library calls for `memset` and `memcpy` | 0.96 |
| Link-time optimization at `-O2`, against that | 0.98 to 1.01 |
| Three shards without shared byte counters, work numbers, message sources and call handles, which is not correct | 0.90 |

Reading 32 sockets at a time, and a flush bound of 6 ms, changed the rate by less than its noise.

## The limit

On one core, the kernel's time equals that of bare TCP, about 11 us for each replicated write. User time is 12.4 us against 2.8. With 12 peers, whose state
fits in the cache, the library takes 8.8 us instead of 10.5. Callgrind counts roughly 18,000 instructions and 140 atomic operations for a write, without
encryption, and no function of the library exceeds 2% of the profile. So the limit is the general path through the session layer. Reaching 0.8 of bare TCP needs
a path for healthy channels with about a third of that work, or [fewer system calls](datapath-tuning.md).
