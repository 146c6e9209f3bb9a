# Monitors under 12,000 starting daemons

## Problem

With five monitors on three CPUs, 12,000 simultaneous boots took 30 s. Some daemons were shown as stalled because they had got no map update for 20 s,
and the leader lost an election. All figures are single runs of `seqlink-map-benchmark --clients 0` on six CPUs of a 32-core virtual machine that was compiling.

## Roofline

In the profile, a handshake costs the monitors about 2.2 ms and the generator about 1.8 ms on this machine. A daemon's status costs the five monitors about 0.1 ms each second.
So 10,000 daemons need 7 s of three CPUs for their handshakes alone, while the statuses of those that have joined take up to one of the three. Beyond that, the profile is flat.

## Changes

| Variant | Daemons | Boot, s | Slowest write, ms | Restart of all monitors, s | Unnecessary election |
| --- | --- | --- | --- | --- | --- |
| Before | 12,000 | 29.9 | 638 | 19.5 | Yes |
| A refused update is sent again at `on_writable` | 12,000 | 53.4 | 1,731 | 52.3 | Yes |
| The same | 10,000 | 12.7 | 468 | 9.4 | Yes |
| And handshakes at nice 5 (kept) | 12,000 | 19.2 | 270 | 8.2 | No |
| And handshakes at nice 10 | 12,000 | 38.2 | 363 | 13.3 | No |
| The same | 10,000 | 9.3 | 228 | 8.1 | Not in the boot |

**Wrong guess: that the stalled daemons came from refused updates alone.** A refused update did wait for the next status, while the send limit kept memory reserved for it. Repairing that
gained nothing measurable, and the run was the worst of all.

**The cause was the division of the CPU time among a monitor's threads.** Three threads computed handshakes, and the one loop that answers the daemons got as much as each of them.
Its heartbeats came over 2 s late, so daemons changed their monitor, which caused more handshakes. A thread that held the node's mutex waited just as long, which caused the elections.
With a lower priority for handshakes, established sessions go first. Nice 10 was not kept: on a host that other processes saturate, it would leave handshakes a ninth of a thread's share, not a third.

The runs with 12,000 daemons vary by a factor of two, because the generator's three CPUs are saturated too.

## 16,000 daemons and 30,000 clients

On 16 CPUs, the daemons started in 8 s, and the clients had not all started after about 100 s. The logs showed a cycle. Each new client gets the whole map, about 500 kB, and the
send limit counts that for each session. Once it was full, heartbeats on the same channel waited too, and the messenger evicted the slowest readers. Either way a client
changed its monitor and needed the map again, while its old session still counted toward the session limit.

Two changes went in together, so their separate gains are unknown. Heartbeats now have their own channel. And `UpdatePacer` keeps at most 256 MiB of large updates unconfirmed for each role.

| Phase, one run | Time | Slowest write, ms |
| --- | --- | --- |
| 16,000 daemons start | 5.7 s | 314 |
| 30,000 clients start, with 31,594 connections | 14.9 s | 118 |
| A map value reaches all 46,000 | 150 ms | 40 |
| Two monitors are killed, until the others answer all | 6.3 s | 172 |
| A map value reaches all through three monitors | 191 ms | 86 |

Idle, the leader used 0.7 cores and the five monitors 3.1. The largest was 346 MiB resident, and no daemon was marked down.

A second run, while other work left the monitors about 4.3 of their 8 CPUs, took 17 s for the daemons and 52 s for the clients, and 274 to 540 ms for a change. It reached its time limit
during the restart of all monitors, so that phase is unmeasured at this size.

With all changes, 10,000 daemons on six CPUs started in 9.3 s, with a slowest write of 201 ms, and were answered 8.8 s after a restart of all monitors (one run).

## The slowest write of 10,000 boots

A later profile, on the same busy machine, put 43% of the monitors' time in the handshakes' threads, at 2.1 ms for each daemon, 38% in the loops and 8% in sending maps. No symbol of the loops had 4%.
Both the monitors' three CPUs and the generator's were over 80% busy, and a write needs eight wake-ups in sequence on them.

| Variant, alternating | Boot, s | Slowest write, ms |
| --- | --- | --- |
| The C library's allocator | 12.8, 18.0 | 228, 245 |
| jemalloc | 27.1, 8.8; later 20.6, 17.2, 15.3, 16.2, 25.2 | 344, 141; later 291, 153, 208, 145, 333 |

The other work on that machine decided more than the change. A lower priority for the threads that send maps was not tried, because they also carry the verdicts of a failover.
