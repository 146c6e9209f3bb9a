# Payloads in the application's memory

## Problem

A `Payload` could adopt only a `std::string`, so a daemon with its own buffer pool copied every payload, in both directions. Two rules limit the
solutions: no application code runs under a library lock, and a receiver never waits for the application's memory.

## The release callback

The last reference to a payload usually goes under a peer's mutex, when an ack arrives.

| Option | Result |
| --- | --- |
| Run the callback in the destructor | Application code under a library lock |
| Count the locks that a thread holds, and run it at the last unlock | A cost for every lock. The callback would also run inside `send`, whose caller may hold its pool's mutex |
| Collect payloads at each site that drops one | Each new site is a possible deadlock |
| Always use a separate thread | One thread wake-up for each poll |
| **Queue it: on the dispatch thread during its I/O, and otherwise on a separate thread** | Chosen |

Only the last option was built. A dispatch thread collects callbacks only while it does I/O. If it also did so in a handler, a handler that waits for a free buffer would wait for itself.

## Segments

A list of segments in `Message` would have changed every computation of a message's size, and made each queued message larger. A gathered payload is
instead a `Payload` that points to a list. The frame writer copies across segments, so the wire format is unchanged.

## Receiving

A payload is allocated under its peer's mutex, so an allocator callback would break the first rule. The application hands over its memory in advance.
Withholding credit while the pool is empty would let a low channel block a high one. So an empty pool falls back to the library's memory, and counts the miss.

## Python

Only `bytes` is immutable: a read-only `memoryview` can be of a `bytearray`. Library threads never take the GIL, so a released object waits in a list until the
program's next large send or blocking call.

## Measurements

One sending core with 200 peers on a shared Intel Xeon virtual machine, from 64 MiB of source data, medians of 7 alternating runs:

| Case | `copy_from` | `wrap_buffer` |
| --- | ---: | ---: |
| 1 MiB, GB/s | 1.92 | 2.29 |
| 4 KiB, writes/s | 91,000 | 87,000 |

At 4 KiB the difference is within the noise, so wrapping saves memory there, but no time. Receiving aligned 4 KiB payloads reached 104,000 a second with a pool, and 99,000 without.

Python's `send`, in MiB/s, with both messengers in one process on two cores, in 3 alternating runs:

| Payload | Copied | Shared |
| --- | --- | --- |
| 64 KiB | 971 to 1,013 | 1,228 to 1,516 |
| 1 MiB | 1,192 to 1,286 | 1,628 to 2,254 |
| 64 MiB | 962 to 1,096 | 1,286 to 1,685 |
