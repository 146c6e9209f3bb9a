# The cost of aligned payloads

## Problem

`payload_alignment_bytes = 4096` cost a quarter of the rate of received 4 KiB writes. A profile of the allocator had explained only two points of that.
Most of it was kernel time, probably from the heap growing and shrinking with each batch; that was not traced. Each thread cached only one freed
block for each power of two, and no aligned one, but a busy loop has hundreds in flight.

## Decision

- Each thread keeps up to 2 MiB of freed blocks, in lists by size class (`src/common/block_cache.cc`). Cached blocks count toward the 16 MiB that payloads may take
  from the heap, so the memory bound does not grow with the number of threads.
- An aligned payload is a part of a larger ordinary block, so it uses the same lists and needs one allocation.

The two changes were measured only together. One core with 200 peers on a shared Intel Xeon virtual machine, medians of 7 alternating runs of
`seqlink-datapath-benchmark trial --pattern receive --alignment N`:

| | Unaligned: writes/s; user and kernel us | Aligned to 4096 | Ratio |
| --- | --- | --- | ---: |
| 0.4.0 | 107,000; 4.0; 5.3 | 80,000; 5.0; 7.4 | 0.75 |
| Now | 103,000; 4.3; 4.8 | 99,000; 5.0; 5.1 | 0.96 |

A second set had 0.77 for 0.4.0. Three more sets of the new code had 1.05, 0.88 and 0.91. In the last, of 15 runs, alignment cost 6% more CPU time.
The cause of that remainder is unknown. The lists were also expected to speed up unaligned payloads. On one core they did not.

## Unused blocks

A cache kept the largest burst of each size, and the surplus of a thread that frees more blocks than it allocates. That is bounded, and under a light load
heaptrack showed it as up to 650 KB of growth in 70 s. A cache that has held more than 128 KiB throughout 32,768 stores is now emptied.
Freeing only the unused amount was rejected, because it needs a minimum for each class.
That did not change the growth in the [soak](lock-cycle-soak.md#the-cause-two-bounded-caches), where the cache that fills belongs to a thread that stores a block about once a minute.
