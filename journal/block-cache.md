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

Another set of 5 runs had the ratios 0.77 and 1.05. The lists were also expected to speed up unaligned payloads. On one core they did not.
