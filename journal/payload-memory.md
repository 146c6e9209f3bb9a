# Payload memory

## Problem

With 1 to 16 MiB messages from 8 threads, 0.1.0 had 770 MiB resident against a documented 533 MiB, and 300 MiB with
empty queues. After a large block is freed, glibc raises its mmap threshold to that size and its trim threshold to
twice that. Each thread's arena then keeps its own peak. `mallopt` would fix it, but belongs to the host process.

## Options

`seqlink-payload-memory-benchmark MIN_BYTES MAX_BYTES copy|adopt`, three runs each. The three builds ran at the same
time on an overloaded 32-core machine, so throughput is only comparable within a row. Each cell has GB/s, peak MiB
above idle, and MiB above idle 3 s after the queues drained. The peak includes 8 payloads that wait in `send_wait`.

| Payloads | malloc only | A mapping for each payload | Extent pool (chosen) |
| --- | --- | --- | --- |
| 1-16 MiB | 0.41-0.59, 302-335, 80-135 | 0.29-0.33, 117-126, 1 | 0.52-0.69, 148-160, 1 |
| 1-16 MiB, `adopt_string` | 0.48-0.52, 313-329, 111-223 | 0.28-0.35, 117-121, 1-2 | 0.44-0.50, 142-157, 1-2 |
| 64 MiB | 0.34-0.57, 705-767, 1 | 0.30-0.57, 704-768, 1 | 0.70-0.94, 769-770, 1 |
| Up to 64 KiB | 0.56-0.66, 39-48, 22-30 | 0.58-0.63, 40-49, 3 | 0.62-0.66, 39-44, 3 |
| Empty | -, 52-73, 53-74 | -, 22-23, 1-3 | -, 22-23, 1-2 |

A mapping for each payload faults in every page again. The pool reuses, splits and coalesces free extents, and unmaps
those that no allocation needed for a second. Payloads under 128 KiB stay on the heap; `malloc_trim` runs once when
their traffic stops.

## Wrong guesses

- **`malloc_trim` returns all free memory.** It leaves the top of each non-main arena: 200 MiB stayed after adopted
  strings, and 76 MiB after a queue of empty messages, whose slots are one large block. Heap blocks of 512 KiB or more
  now get `MADV_DONTNEED` before they are freed. That costs adopted strings about 10% of their throughput.
- **The allocator limited the first measurement.** Half of the samples were in the scheduler, because each refused
  `send_wait` woke the other waiters. With 4 MiB payloads: 0.27-0.31 GB/s, 0.45-0.49 once a refusal woke nobody, and
  0.57-0.66 once socket events woke only waiters whose condition held.

## No trimming (0.3.0)

`malloc_trim` walks the host's whole heap. With a fragmented heap of 4 GiB it stopped the loop for 450 to 670 ms, and then for 110 ms
every 5 s. Without it, a backlog of small payloads would stay resident, beside any later backlog of large ones.

| Option | Outcome |
| --- | --- |
| Trim on another thread | The arena's lock still stops every thread that allocates there |
| `MADV_DONTNEED` at each free | A block of 4 KiB covers no whole page |
| Slices of a shared chunk | One payload that the application keeps pins the chunk |
| **The heap up to 16 MiB of live payloads, and slabs of the extent pool above that** | Chosen. The usual path gains two relaxed atomic additions |

## A memory limit below the queue limits (0.3.0)

Refusing every such start would break a client in a container of 512 MiB. Shrinking always would lower a server's largest message
unnoticed. So default limits shrink, and only a server that would lose 16 MiB messages is refused.

## Limits

- Adopted strings return to the heap, so small ones stay resident until the host trims it.
- The limits of each `PeerGroup` are not added up when they are fitted.
