# 2,400 and 10,000 daemons on one machine

[Sizing](../docs/operating/sizing.md) has the current figures. The bottlenecks, in the order in which they appeared:

| Bottleneck | Entry |
| --- | --- |
| Handshakes timed out in each other's queues, and the cold start never ended | [dial-congestion.md](dial-congestion.md) |
| OpenSSL's lookups, and a key exchange in each resumed handshake | [handshake-cost.md](handshake-cost.md) |
| Idle keepalives needed the whole machine | [idle-cost.md](idle-cost.md) |
| The load itself takes 83% of the machine, at about 100 us a message | Not removed |

## Runs of `storm-full`

Two runs beside compilers took 94 and 156 s to connect, and were interrupted. The others had the machine to themselves,
though its host was at times busy.

| Dial window | Start | Rate scale | Cold start, s | Recoveries, s | `slow_reconnect` | Longest reconnect, s |
| --- | --- | --- | --- | --- | --- | --- |
| Mean handshake time | At once | 1 | 33.8 | 4.2, 4.6, 7.7 | 29 | 18.3 |
| The same | Default | 1 | 35.8 | 3.5, 4.3, 7.5 | 0 | 7.2 |
| The same with three times the threshold, and `SCHED_BATCH` | At once | 0.5 | 24.1 | 2.0, 2.9, 5.0 | 25 | 12.8 |
| Local read delay, reconnects first | At once | 1 | 32.1 | 4.3, 5.0, 10.1 | 2 | 13.1 |
| The same | At once | 1 | 26.7 | 3.7, 4.1, 8.4 | 5 | 13.3 |
| The same | At once | 1 | 25.8 | 3.3, 4.5, 9.0 | 0 | 8.8 |
| The same | Default | 1 | 35.1 | 3.5, 4.3, 7.2 | 0 | 7.0 |
| The same | At once | 0.25 | 23.6 | 1.6, 2.5, 4.5 | 1 | 12.1 |

No run had another violation or a false mark-down.

A restart storm needs 24,000 first connections, about 80 CPU-seconds: 2.5 s even on an empty machine. The other two storms need
about 30 CPU-seconds of handshakes, and the load leaves 5 cores. But 11% of the machine was idle at the start of `mark_down`, so
pacing has a share in the miss too.

**Open:** when all daemons start at once, up to 5 of 240,000 sessions stay down for 12 to 13 s. The outages are longer than any
storm's recovery, so they are in the cold start. The suspected cause, not confirmed: a daemon that starts late is dialed by
all its peers at once and has one daemon's share of the CPU, so a reconnect to it times out twice. The dialers' windows do not see
that queue. An acceptor that serves resumed handshakes first would be the next step.

Not tried: the standby threads, which wake every 40 ms under load, take 4% of the machine.

## 10,000 daemons

Processes would need 70,000 threads, and `kernel.pid_max` is 32,768. Several messengers in a process would still need 30,000.
`seqlink-map-benchmark` therefore drives the sans-I/O agent and session over real sockets from 24 threads.

Started all at once, its 10,000 daemons were up after 20 s, but 439 were marked down for silence. The likely cause is the benchmark:
one thread decodes the whole map for 416 daemons in turn, and sends none of their statuses meanwhile. The monitors used at most
0.76 core each. With the starts spread over 15 s there was no false mark-down.
