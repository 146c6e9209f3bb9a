# 2,400 and 10,000 daemons on one machine

[The last section](#release-020) has the latest figures. The bottlenecks, in the order in which they appeared:

| Bottleneck | Entry |
| --- | --- |
| Handshakes timed out in each other's queues, and the cold start never ended | [dial-congestion.md](dial-congestion.md) |
| OpenSSL's lookups, and a key exchange in each resumed handshake | [handshake-cost.md](handshake-cost.md) |
| Idle keepalives needed the whole machine | [idle-cost.md](idle-cost.md) |
| The load itself takes 83% of the machine, at about 100 us a message | Cut by a tenth: [idle-cost.md](idle-cost.md) |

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

| Share of 32 cores in those runs (`perf record -a`, 2 s) | Event loops | Handshake threads | Other | Idle |
| --- | --- | --- | --- | --- |
| Load without a storm | 77% | 0% | 6% | 17% |
| Start of `mark_down` | 73% | 10% | 6% | 11% |
| Start of the recovery from `restart` | 57% | 38% | 5% | 0% |

## The second set of changes

It fixed the slow reconnects ([dial-congestion.md](dial-congestion.md)), stopped discarding a ClientHello for each session of a storm
(the same entry), and cut a daemon's steady CPU time by a tenth ([idle-cost.md](idle-cost.md)). Old and new alternated on an otherwise
empty machine. "Wait" is the time that its virtual CPUs waited for the host. It was higher in the old version's first two runs, so the
third pair is the fairest. A new run's wait also covers the default start below and the map benchmark.

| Version | Start | Wait, s | Cold start, s | CPU-s | Recoveries, s | us a message | `slow_reconnect` | Longest reconnect, s | Largest daemon, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old | At once | 110 | 32.5 | 946 | 4.4, 4.7, 10.0 | 119 | 1 | 10.9 | 31 |
| New | At once | 37 | 25.8 | 792 | 2.9, 3.0, 6.6 | 90 | 0 | 6.5 | 25 |
| Old | At once | 79 | 29.7 | 890 | 3.9, 4.2, 9.5 | 106 | 0 | 9.3 | 27 |
| New | At once | 12 | 26.3 | 806 | 2.8, 3.0, 5.8 | 89 | 0 | 5.7 | 27 |
| Old | At once | 9 | 26.7 | 824 | 3.2, 4.2, 8.2 | 103 | 0 | 8.1 | 24 |
| New | At once | 6 | 24.5 | 755 | 2.5, 2.8, 5.6 | 89 | 0 | 5.5 | 26 |
| New | Default | | 27.8 | 830 | 2.4, 2.7, 5.9 | 88 | 0 | 5.7 | 31 |
| New | Default | | 26.2 | 783 | 2.4, 2.6, 5.0 | 88 | 0 | 4.9 | 34 |
| New | Default | | 26.5 | 793 | 2.5, 2.7, 5.8 | 89 | 0 | 5.7 | 26 |

An earlier run of the new code, with a wait of 33 s, took 27.1 s and recovered in 3.4, 3.7 and 7.8 s. Its median daemon had 20.0 MiB,
and its 99th percentile 21.1 MiB.

The cost elsewhere, in three alternating runs:

| | Old | New |
| --- | --- | --- |
| `storm`, worst-second p99 of replication, ms | 52, 33, 35 | 52, 29, 27 |
| The same of the peak stream | 197, 63, 80 | 94, 189, 53 |
| `storm`, us a message | 61.7, 54.8, 57.3 | 58.7, 54.0, 51.7 |
| `mesh`, us a message | 68.1, 65.4, 69.5 | 66.5, 64.4, 65.3 |

The benchmark's start window, one run each: 2 daemons for each core took 33.2 s with about 10% of the machine idle (before cancelled
dials were reused), 4 took 27.6 s and 8 took 25.8 s. It is now 8.

**Open:** the cold start, the three recoveries and the largest daemon's memory miss their targets. The machine is now full throughout
each storm, and no function of the product is above about 1% of a profile. A restart storm's handshakes alone need more than 2 s of an
empty machine.

## 10,000 daemons

Processes would need 70,000 threads, and `kernel.pid_max` is 32,768. Several messengers in a process would still need 30,000.
`seqlink-map-benchmark` therefore drives the sans-I/O agent and session over real sockets from 24 threads.

Started all at once, its 10,000 daemons were up after 20 s, but 439 were marked down for silence. The first guess blamed the benchmark:
one thread decoded the whole map for 416 daemons in turn. That was mostly wrong. The daemons that were marked down had never been
silent for more than 4.4 s, and the leader waits 8 s. A trace of their messages showed two bugs in the product:

| Bug | Fix |
| --- | --- |
| Map updates for slow daemons filled a monitor's send queue. A message that had to wait paused delivery from its daemon, so the monitor did not read that daemon's statuses | Only a request pauses delivery. A status adds nothing to the backlog |
| After 2 s without an answer, a daemon sent its status only to the next monitor, even while the handshake with it took many seconds | Until the next monitor is connected, the status also goes to the connected ones |

| Version, on a shared machine | False mark-downs |
| --- | --- |
| Before | 318 |
| Only the monitor's fix | 285 |
| Only the daemon's fix | 334, 137 |
| Both | 66, 0 |
| Both, and a benchmark daemon decodes only its own records | 0, 0, 0 |

The 66 were the benchmark's: each had sent nothing for 6.0 to 7.2 s, which is beyond `connection_timeout`. The benchmark now prints that
gap for each false mark-down.

## After the last changes to the paced replay

Three more runs started all at once, on another quiet machine, with no violation. In the first, the virtual CPUs waited 99 s
for the host, against 5 to 7 s in the others, and one daemon was falsely marked down; its cause was not examined.

| Cold start, s | Recoveries, s | Longest reconnect, s | Largest daemon, MiB |
| --- | --- | --- | --- |
| 32.1 | 2.7, 3.0, 6.2 | 7.8 | 24.0 |
| 26.1 | 3.1, 3.3, 7.2 | 7.1 | 27.6 |
| 26.6 | 2.9, 3.2, 6.1 | 5.9 | 22.8 |

## Release 0.2.0

### 2,400 daemons on one machine

One run on [the benchmark machine](../docs/performance.md). `storm-full` has 240,000 sessions, 5 monitors and 302,000 messages/s, and each
of its faults hits 120 daemons.

```sh
seqlink bench workloads/storm-full.toml --json --idle-time 5
```

| Measure | Result | Target |
| --- | --- | --- |
| Violations, refused operations, false mark-downs | 0 | 0 |
| Longest reconnect | 6.9 s | 10 s |
| Cold start, until all sessions are up | 31 s | 20 s, **missed** |
| Recovery from `mark_down` | 0.37 s | 0.5 s |
| Recovery from `mark_down_reset` | 0.81 s | 0.5 s, **missed** |
| Recovery from `restart` | 7.3 s | 3 s, **missed** |
| Longest wait between healthy daemons | 8.4 s | |
| Largest daemon at any time, queues included | 64 MiB | |
| CPU of the 5 monitors together | 0.5 core | |

Each core serves 75 daemons. The cold start takes 940 CPU-seconds, or 29 s of the whole machine.

### The monitors under 10,000 daemons

`seqlink-map-benchmark` runs the daemons in one process, with no peers. Each has its own certificate and session, and uses
5 real monitors. A client writes a key every 10 ms throughout.

```sh
ulimit -n 20000
build/release/bin/seqlink-map-benchmark /tmp/map-10000
```

One run, on a busy host. All daemons start at once, and three storms each mark 5% of them down.

| Measure | Start | Storm |
| --- | --- | --- |
| Until all are up | 3.3 s | 1.1 s |
| Map bytes to each daemon | 623 kB | 65 kB |
| Busiest monitor | 1.4 cores | 0.5 core |
| Commit of the mark-down | | 12-17 ms |
| Write latency, median and maximum | 2.8 and 60 ms | 2.0 and 75 ms |
| False mark-downs | 0 | 0 |

In that release the leader left 0.1 ms for each daemon between two map epochs, so a mark-up took at least 1 s with 10,000 daemons.
