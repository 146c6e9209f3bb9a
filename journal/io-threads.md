# I/O threads

## Problem

One thread limited a daemon to about 75,000 messages/s each way, under twice its peak, so a backlog drained slowly.

## Roofline

On the test machine, a `send` that wakes a process on another virtual CPU takes about 15 us. Reading, decrypting and dispatching a reply, and
generating and queueing a request, take an estimated 6 us together. At 160,000 messages/s each way, that is 2.4 cores of sends and 1.0 core of the
rest, less what batching saves. Sends to different peers are independent, so the sends must move, and the rest just fits on one thread.

## Design

The loop's links wait in one queue, which the loop drains itself until an iteration has more than 16 sends. The iteration's size is a
measure of backlog that needs no clock. A link is in the queue once, so a longer queue also puts more messages in each record.

An I/O thread releases the link's mutex before it encrypts. The busiest peer of `peak` gets over a tenth of the messages, so the dispatch thread
would otherwise often wait for a whole `send`.

## Results

32 cores, 3 s, one run each. Cells are p99 in ms, and cores of the busiest daemon.

| | `peak` | `peak --rate-scale 4` |
| --- | --- | --- |
| Bare TCP | 0.74, 0.83 | |
| Release 0.1.0 | 1.44, 0.90 | Saturated |
| Threshold of 8 sends | 1.03, 1.21 | |
| 16 (chosen) | 1.15, 1.01 | 2.75, 3.20 and 1.70, 2.98 |
| 32 | 1.61, 0.95 | 2.49, 2.96 |

Three cores is within the estimate above. Receives were not moved: at four times the peak, the dispatch thread's profile is flat (wake-ups 13%, AES-GCM 5%,
mutexes 5%), and it still has time to send.

The threads also give a busy daemon a larger share of a full machine. In `mesh` at 930,000 messages/s on a busy host, p99 was 638 ms without them, and 41 to 159 ms in three
runs with them, which also varied the scheduling policy or the poll interval. One application thread that streams 4 KiB messages to 200 peers went from 77,000 to 1,162,000 messages/s in one run, but reached only
186,000 in the final one. The cause is not established; burst detection, with its gap of 3 us, is a candidate.

## Bulk transfers

The loop used to write up to 512 KiB of a connection in one step, and to read every bulk connection in each poll. It now writes two records with one call, and
reads one bulk connection for each eight events. A quarter-size `recovery` on three noisy 8-core machines could not separate these: replication p99 was 3.4 to 8.0 ms
with the defaults, 2.2 to 7.9 without the limit on reads, 4.6 to 7.5 with one record for each call, and 5.9 to 8.9 with bare TCP. Its target has only two
bulk connections. The limit on reads stays as a bound for targets with many, and has no measured gain.

## Packets

TCP segments for each delivered message, acknowledgements included:

| | Bare TCP | seqlink |
| --- | ---: | ---: |
| `mesh`, 321,000/s | 1.46 | 1.47 |
| `mesh`, 900,000/s | 1.28 | 1.22 |
| `peak --rate-scale 4` | | 0.77 |

The excess over 1 is the kernel's acknowledgement of a reply, which no later message carries on a rarely used connection. Setting `TCP_QUICKACK` to 0 again
on each tick gave 1.40 instead of 1.47, and 1.20 instead of 1.22. It costs a system call for each connection and tick, and showed no gain in latency, so it was not kept.
