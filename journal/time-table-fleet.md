# Where the time goes on 200 machines

## The question

One machine cannot carry 2,400 daemons at the load of `fleet.toml`. On 200 machines, with release 0.5.0: how long does each phase take, is there a tail,
and are the machines computing, sending or waiting meanwhile? How does plain TCP do on the same machines?

## Method

cbf51342, seed 9101, one run of each workload, on 200 virtual machines of four cores, with five monitors and the client on their own. That took 180 core-hours.
The machines tunnel their packets through user space, with a round trip of 2 ms when idle. `benchmarks/time_table/sample_machine.py` ran on each, and took 0.12 of a core.
`print_time_table.py` made the figures. A machine has finished when each session of its affected daemons has connected once and replayed its backlog.

## The phases of `fleet.toml`

Times count from the end of the fault. The CPU columns are medians of the affected machines, up to the 90%. *Steal* is time in which the machine's host ran something else.

| Phase | Machines | Limit, s | Half, s | 90%, s | Last, s | User; kernel; steal; idle, % | The last sessions waited for |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- |
| Cold start | 200 | 0.4 | 5.3 | 5.4 | 5.6 | 18; 16; 4; 61 | Host 60 (61% steal), for 99 of the slower 100 |
| Load, no fault | 200 | | | | | 10; 29; 9; 49 | |
| 120 rebind | 91 | 0.04 | 1.7 | 2.4 | 3.1 | 9; 30; 8; 49 | Host 121 (55% steal), for 33 of 46 |
| 120 marked down and reset | 93 | 0.04 | 1.6 | 2.3 | 5.0 | 9; 30; 15; 43 | Hosts 68 and 198 (63 and 69%), for 19 of 47 |
| 120 paused for 30 s | 10 | 21 | Over 13.5 | Over 13.6 | 27 | 16; 39; 21; 16 | Their own backlog, at 2.2 times the usual packet rate |
| Power loss of 120 | 10 | 0.4 | 3.7 | 5.6 | 7.6 | 21; 30; 5; 41 | Hosts 177 and 162 (57 and 56%), for 3 of 5 |
| 240 cut off for 21 s | 20 | 13 | 18.8 | 26.7 | 43.4 | 13; 35; 14; 33 | Their backlog, and host 113 (63%), for 5 of 10 |

No machine waited for its disk (under 0.1%). The power loss began 13.6 s after the pause had ended, with 89% of those sessions finished, so that row's last time is the report's `recovery_ms`.

**The limits.** A first connection costs both ends 1.27 ms and a reconnect 0.27 ms, with warm caches (docs/performance.md). So 240,000 first connections on 800 cores take 0.4 s, and so do one end of 2,400 on the
four cores of a restarted machine. One daemon's ends of 200 reconnects take 27 ms, and a few round trips. A backlog drains at the spare packet rate. The most that a recovering machine sustained was 125,000 TCP segments a second,
against 51,000 for the steady load, so each second of outage needs 0.7 s. In the partition, nine tenths of the traffic crosses the cut. Those two limits are estimates: they assume that a backlog needs as many packets as the steady load.

## `fleet-failover.toml`, the main job

| Fault on 5% | Surviving `replication`, worst-second p99 | Every peer has the verdict | Half; 90%; last, s | The last sessions waited for |
| --- | ---: | ---: | --- | --- |
| None (quiet seconds) | 0.74 s (p99 of all) | | | |
| Pause of 9 s | 1.28 s | 2.7 s | 10.5; 11.2; 14.9 | Their backlog; hosts 121 and 150 (57 and 60% steal) |
| Partition of 12 s | 0.94 s | 2.1 s | 8.7; 11.1; 12.0 | Host 61 (61%), for 5 of 5 |
| Restart | 0.64 s | 0.5 s | 2.2; 2.8; 6.8 | Host 58 (70%), for 35 of 47 |

The partition began 11.6 s after the pause had ended, so that last time is also `recovery_ms`.

## Single requests, beside plain TCP

Plain TCP ran the same traffic for 25 s, unencrypted and without faults. The limit for a write is one round trip, 2 ms.

| | `fleet.toml` | `fleet-failover.toml` | Plain TCP |
| --- | --- | --- | --- |
| `replication`, median | 13 ms | 13 ms | 8.9 ms |
| `replication`, p99 of the quiet seconds | 0.92 s | 0.74 s | 0.87 s |
| `replication`; `peak`, refused | 0.13%; 5.5% | 0.002%; 5.1% | 0; 6.6% |
| CPU time for each message | 57 µs | 56 µs | 40 µs |
| `slow_operation`; `stalled`; `slow_reconnect` | 26,634; 226; 22 | 3,233; 4; 0 | 20,981; 0; 0 |
| False mark-downs; false verdicts | 0; 423 | 0; 236 | |
| Cores of the median machine: the daemons; the tunnel and its kernel workers | 0.39; 1.17 | 0.39; 1.15 | 0.30; 1.10 |

Nothing was lost, duplicated or reordered in 413 million messages.

## What this shows

- **The fleet has a tail, and it is a few slow machines.** The median machine is half idle. At any time, a few lose 55 to 70% of their CPU time to their host, and which ones changes within a minute.
  Their median round trip is then 120 to 470 ms, against 11. With 200 peers, nearly every daemon has a session with one of them, so they set every phase's end and the quiet p99, for plain TCP too.
- **The library takes a quarter of what such a machine computes.** The tunnel takes three times as much as the daemons. Its work presumably follows the packets, and seqlink sends 8% more segments than plain TCP.
  So fewer packets for a peer that is behind should gain more here than less CPU time for a message. That is not measured.
- **For the main number, move the slow machines' work.** A fault adds at most 0.54 s to a quiet p99 of 0.74 s. The report counts a verdict about a machine with 60% steal as false, although failing over from it is what would help.
- **After a long outage, the recovering machine is busy,** and within 1.3 (pause) to 3.3 times (partition) of the estimated limit. The pause's sessions reconnected beside the replays, at a round trip of 106 ms.
- **The resets are those of the faults.** `fleet.toml` had 23,425 sessions closed by `mark_down_reset`, at both ends, 22,744 ended by the power loss, and no other reason. It still reports 2,852 operations as reset in quiet seconds,
  because an operation counts in the second in which it was scheduled, and some waited until the next fault. That may also explain the 32,637 of the [last run](fleet.md), whose reasons were not kept.

On one machine with 2,400 daemons (`storm-full.toml`), the picture is the opposite: it is busy and has no tail, so there each daemon needs less to do.
