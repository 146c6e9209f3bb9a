# Where the time goes with 2,400 daemons on one machine

`storm-full` has 240,000 sessions and 300,000 messages a second. Each run had a virtual machine with 32 cores to itself. A daemon has finished a phase when its last session is connected.
The threads' times are from `/proc/PID/task/TID/schedstat` and the machine's from `/proc/stat`, sampled each second up to the 90%. The sampler takes a fifth of a core.

**The limit** is the CPU time of a phase's handshakes, spread over 32 idle cores: 240,000 and 23,400 first connections, and 23,400 reconnects of 0.27 ms.
A first connection takes 1.27 ms with OpenSSL's TLS and warm caches, of which the elliptic-curve arithmetic is 0.44 ms.

## Before the changes (d116c132, seed 52002)

| Phase | Limit, s | Half, s | 90%, s | Last, s | User; kernel; idle, % | Cores in handshakes; in loops | Loops that wait for a CPU |
| --- | ---: | ---: | ---: | ---: | --- | --- | ---: |
| Cold start | 9.5 | 36.6 | 36.8 | 36.9 | 71; 23; 6 | 16.5; 10.1 | 382 |
| Load without a fault | | | | | 45; 44; 11 | 0.8; 24.4 | 175 |
| 120 marked down and reset | 0.2 | 1.6 | 1.7 | 1.8 | 47; 43; 8 | 0.9; 25.4 | 195 |
| 120 restart | 0.9 | 10.9 | 11.0 | 11.3 | 58; 40; 2 | 7.2; 20.7 | 1,409 |

No time was spent on a disk. A write took 2.8 ms at the median and 14 ms at the quiet p99; one of `peak` 10 and 277 ms. The run refused 237,697 writes, and had 150,863 `slow_operation`, 2,417 `slow_reconnect` and 8 `stalled`.
So the fixes of bugs 680 and 681 did not make it pass.

**The machine is busy, and there is no tail.** In the restart, the two busiest daemons' loops got 0.1 cores together. A profile of the whole machine (seed 52001) says what it was busy with:

| Phase | Share of the machine |
| --- | --- |
| Cold start | Handshake threads 55% (libcrypto 30, libc 10, kernel 9). Loops 36%, without any load. Process start 5% |
| Load | Loops 78% (kernel 39, the program 25, libc 8). Connectors 2.5%, for address probes. 370,000 context switches a second |
| Restart | Handshake threads 23%. Loops 69%, although `peak` had nearly stopped |

Without faults, a message takes 90 µs and the machine sends 574,000 TCP segments a second. The same load on plain TCP takes 55 µs and 284,000 segments (one run each, seed 52003; the second had much steal time).
An idle daemon takes 0.26% of a core, so 2,400 take 6.2 cores.

## After the changes (ebc862c7, seed 52104)

The limits count a first connection at 0.52 ms, which is [the new handshake](own-tls-handshake.md) with warm caches.

| Phase | Limit, s | Half, s | 90%, s | Last, s | User; kernel; idle, % | Cores in handshakes; in loops | Loops that wait for a CPU |
| --- | ---: | ---: | ---: | ---: | --- | --- | ---: |
| Cold start | 3.9 | 18.0 | 18.2 | 18.3 | 62; 29; 9 | 16.5; 8.1 | 128 |
| Load without a fault | | | | | 38; 48; 13 | 0.7; 23.4 | 82 |
| 120 marked down and reset | 0.2 | 1.7 | 1.8 | 1.8 | 40; 48; 13 | 0.8; 22.9 | 98 |
| 120 restart | 0.4 | 5.4 | 5.7 | 6.0 | 52; 42; 6 | 7.0; 18.8 | 287 |

No time was spent on a disk. A write took 1.5 ms at the median and 25 ms at the quiet p99; one of `peak` 6.3 and 36 ms. The run had no violation, and refused 42,651 writes.

The machine is still busy, and still has no tail. The phases take half as long, with the same shares. A first connection takes 1.2 ms of the handshake threads in the cold start, and 1.7 ms in the restart.
The two busiest loops get 0.4 cores together during the restart, instead of 0.1, and need 0.9. [The figures](figures-0.5.1.md#what-stands-in-the-way) say what stands in the way.
