# Bursts from application threads

## Problem

A send from an application thread writes to the socket itself, so that it wakes nobody. A thread that sends small
messages in a loop then makes one system call for each, and reached 120,000 messages/s whatever their size. That was the
worst gap in `seqlink-stream-benchmark`.

## Options

During a burst, the sender only enables `EPOLLOUT`, and the loop writes many messages in a record. The options differ in
how they detect a burst. Thousands of messages/s, one run each, on a machine with a load average of 13 to 15:

| Detection | 0 B | 256 B | 4 KiB | 4 KiB, 4 threads | 16 threads | 4 KiB to 16 peers | 4 threads | 16 threads |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| None | 141 | 109 | 111 | 58 | 69 | 42 | 135 | 320 |
| For each session: 4 sends under 5 us apart | 1,175 | 909 | 400 | 201 | 234 | 44 | 135 | 313 |
| For each thread, timed inside the session's lock: 8 sends under 3 us apart | 864 | 745 | 308 | 82 | 126 | 147 | 170 | 266 |
| For each thread, timed outside the lock (chosen) | 834 | 874 | 370 | 268 | 268 | 73 | 234 | 412 |

Detection for each session misses a thread that alternates between peers. Timing inside the lock counts the wait for the
lock as a gap, so contended threads never reach a burst. The chosen rule costs two clock reads for each send from an
application thread, and one wake-up for each burst. A fixed flush delay was not built: it costs 1.6 times the CPU at light
load.

## Rejected: an I/O thread for every burst

Passing a burst directly to an I/O thread, instead of the loop, gave 243,000 messages/s of 4 KiB to one peer against 341,000, and 804,000
to 200 peers against 1,162,000 (one run each; the first had a busier host). It did not help `storm-overlap` either.
