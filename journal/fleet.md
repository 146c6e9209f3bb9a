# Runs on many machines

All runs took 449 core-hours. Each machine is a virtual machine whose traffic passes through a single-threaded user-space
tunnel. A probe on each machine logged CPU, steal, tunnel counters and, from run 9, ping time. Rates are operations/s of a daemon.

## Every run

| Run | Daemon machines | Load and faults | Result |
| --- | --- | --- | --- |
| 1 | 4 | 3 power losses on all monitors, power loss on daemons, partition, pause | Pass |
| 2 | 4 | Clock steps of 1 h, full disks, a replaced monitor, 20 ms with 1% loss | Pass, but 2 monitors aborted and the report did not say so |
| 3 | 25 | No faults; rate 100 to 500; one daemon at 40,000 x 4 KiB | 2,163 `stalled` |
| 4 | 25 | The same, stopped early to inspect the hot machine | Tunnel thread at 96% of a core, 19% of packets dropped |
| 5 | 25 | Rate 50 to 300; the hot daemon at 512 bytes | 9 `stalled`, all on the hot machine |
| 6 | 25 | Rate 100; five shapes of hot traffic | Pass |
| 7 | 25 | All faults, rate 200 | Pass, but the partition never counted as recovered. Median machine at 88% CPU |
| 8 | 100 | All faults, rate 125 | 4,027 `stalled`, 1,287 `slow_reconnect` |
| 9 | 4 | The monitors' segment log: 5 power losses on all monitors, full disks | Pass |
| 10 | 25 | All faults, rate 100 | Pass; partition 2.3 s, pause 3.3 s |
| 11 | 25 | One machine capped at 60 Mbit/s for 20 s | 4,058 `stalled`, 1,053 `slow_reconnect`: reproduces run 8 |
| 12 | 200 | All faults, rate 100 | 35 `stalled`, 215 `slow_reconnect`; partition 16.3 s, storms 2.0 and 1.5 s |
| 13, 14 | 25 | Partition of 6 throttled machines, rates 100 and 60 | Reproduce run 12; see below |
| 15 | 200 | Run 12's workload, with the new dial window | 33 `slow_reconnect`; partition 12.8 s, storms 0.8 and 1.0 s |
| 16 | 200 | All faults, rate 60, on run 15's machines | Pass; partition 9.3 s |
| 17, 18 | 100, 25 | All faults, rate 60 | Pass |
| 19 | 20 | Run 13's partition with 4 throttled machines; the first paced replay | No `slow_reconnect`, 20 `stalled` |
| 20 | 20 | The same, with a more cautious window, and 2 cores on the other machines | Pass; longest reconnect 3.8 s |
| 21 | 200 | 3 cores a machine, rate 100, overlapping faults in 66 s | Void: the cluster never formed; see below |

Apart from run 21, no run had a P1, P2, P4, P5 or linearizability violation. Runs 15 to 18 used one build. The rate was lowered twice after a
failure (125 to 100, then 100 to 60), with the same seed, faults and limits. So run 16 shows a rate that this network
supports, and is not a fix for run 15.

## Bottleneck 1: packets through the tunnel (runs 3 to 6)

Wrong guess: that bytes were the limit, because the hot machine sent 170 MB/s. At 512 bytes it still fell behind. The limit is
30,000 to 39,000 packets/s, and 200 peers leave little to coalesce. Above it the tunnel drops packets, and TCP's backoff
exceeds 5 s. In run 3, 96% of the stall events involved the hot machine; the rest were not analyzed. Run 6, at 1 KiB:

| `peer_skew` | Arrivals | Packets/s, busiest machine | p99, ms |
| --- | --- | --- | --- |
| 1.5 | Poisson | 30,000 to 38,000 | 58 |
| 2 | Poisson | 29,000 to 33,000 | 23 |
| 0.9 | Batches every 10 ms | 39,000 | 22 |
| 1.2 | Batches every 10 ms | 32,000 | 18 |
| 1.5 | Batches every 5 ms | 26,000 | 13 |

The workload uses 1.5 and 10 ms. With the generator's batches raised from 32 to 512 operations, that needs about 20,000
packets/s. `daemon_skew` went from 0.5 to 0.3 before the first run with faults, because at 2,400 daemons the top daemon's
machine would have had 2.3 times the median load.

## Bottleneck 2: one slow virtual machine (runs 8 and 11)

Every violation of run 8 involves one machine that no fault targeted: with it listed as partitioned from 73 s to 93 s, the
report passes. In that interval its CPU went from 52% to 87%, with 12% steal, while it sent a third of its usual packets. Its
tunnel dropped packets at 5,000 packets/s, before any connection timed out. It recovered by itself within 3 s.

- Wrong guess: a flood from the `peak` daemon that resumed at 71 s. None of that daemon's main peers was on the machine.
- First use of a page costs 19 to 24 µs there, against 3.5 µs, and the host reclaims free pages within seconds. Growing queues may
  have amplified the slowdown. That is unproven, as is the cause on the host.
- A bandwidth cap gives nearly the same counts (run 11). The link was slower than the load, which no pacing helps.

At rate 125 the busiest machine was at 97% CPU and one `peak` daemon missed its rate, so the rate went to 100.

## Bottleneck 3: the dial window (runs 12 and 15)

After the partition healed, three slow machines (ping 60 to 90 ms, 60% CPU) made 0 to 8 connections/s a daemon for several
seconds. Dials between two daemons of one machine waited 11 s. Handshakes that took seconds on some links had shrunk the window
for all. It now depends only on the local read delay ([dial-congestion.md](dial-congestion.md)). On the same workload but other
machines, `slow_reconnect` fell from 215 to 33, `stalled` from 35 to 0, and the first storm from 2.0 s to 0.8 s.

## Bottleneck 4: replay delays handshakes on a saturated link

The remaining slow reconnects cluster by pair of machines, end when the machine's backlog has drained, and show gaps of 5 s with
no event on the pair. Each new connection sends its whole backlog at once: at MTU 60,000 the initial congestion window is
600 KB. The tunnel queues it, and handshakes of other sessions time out behind it. The backlog is 420 MB a machine at rate 100,
and slow machines sent 35 to 65 MB/s, of which 21 MB/s is new load.

Runs 13 and 14 capped six machines at 280 Mbit/s with 40 ms of delay, and gave each another variant. That cap drops packets where
the tunnel queued them, and it is harsher than run 15. Cells: sessions down for over 10 s, and the longest outage.

| Variant, with the old dial window | Rate 100 | Rate 60 |
| --- | --- | --- |
| Unchanged | 111, 19.6 s | 7, 10.9 s |
| At least 8 dial slots | 100, 19.6 s | 5, 10.3 s |
| At least 32 dial slots | 57, 19.2 s | 4, 13.2 s |
| `TCP_MAXSEG` 8,960 | 59, 18.2 s | 4, 11.2 s |
| `TCP_MAXSEG` 8,960 and 8 slots | 52, 16.8 s | 7, 11.1 s |
| `TCP_MAXSEG` 4,000 | 4, 12.1 s | 0, 8.1 s |

Small segments help most, because they let TCP's congestion control work. The cap was not adopted: a network with an ordinary MTU
already has small segments, and on this one more packets meet bottleneck 1. The fix is in
[replay-pacing.md](replay-pacing.md). Run 20 precedes its last three steps and the acceptor's priorities.

## Run 21, and what is still unmeasured

Repeating run 15 needs about 95 core-hours. To cost less, run 21 had smaller machines and a compressed schedule, and
the start time was set only 14 s ahead. Launching the command on 206 machines took 16 s. All five monitors therefore started
2 s after the start time with no data directory, and each did what is documented: it waited to recover from the others. No
quorum formed, no daemon booted, and no message was delivered. The report counts every accepted message as `lost` and lists
three errors. The run says nothing about the replay. A monitor that starts late now prints a warning at once.

**Open:** `fleet.toml` has never passed at its rate of 100, and no full-size run has the paced replay. Leave at least 45 s
before the start time.

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| `on_marked_down` ran after the `on_map_change` that showed the mark-up, so 3 applications believed themselves down for good | Run 7: `recovered` was false | The own entry is reported again |
| An abandoned handshake was logged as a refused certificate | Run 1's logs | Reported as an I/O error |
| A booting daemon waited 2 s for a dead monitor | Run 2: restarts took 2.3 s, not 0.6 s | It leaves a monitor that refuses its dial |
| A monitor on a full disk ended by an assertion in RocksDB | Run 2 | It exits with status 1. In run 9, one that was restarted about 10 times on the full disk still aborted, and rejoined later |
| A crashed monitor left no trace in the merged report | Run 2 | `failures-HOST-N.json` |
| A missing dump silently disabled the check for lost writes | Reading the checker | It is an error unless a fault explains it |
| `disk_full` excused stalls of running daemons | Reading the checker | It excuses only failed processes |
| A clock that was 10 ms behind produced a false mark-down in the report | Run 12 | 100 ms of tolerance between machines |
| A rejoining machine started its daemons while the killed ones still held their locks | The multi-host test under load | The command waits for the locks |

## History size

Run 7's largest history was 185 KiB: 70 KB of latencies, 68 KB of streams, 30 KB of events and 20 KB of samples. With differences
of times and totals, and streams sorted by peer, the largest was 156 KiB in run 10, at half the rate, and 157 KiB at full size.
The synthetic test, whose events are not in time order, grew from 115 to 118 KiB. The 4-machine runs exceed 200 KiB on the client
and the monitors (about 300 and 270 KiB), because they hold 22,000 keys and 52,000 requests.

The workload files are back at 100 operations/s, the rate that failed at full size with CPU to spare. Lowering it to 60 had made
a fault test pass without fixing the unpaced replay.

## Release 0.2.0

All runs, those that tuned on single machines included, took 492 core-hours.

| Run | Daemon machines | Code and load | Result |
| --- | --- | --- | --- |
| 22 | 19 | 0.1.0; `fleet-25` without faults, 4 `peak` daemons | p99 101 ms, nothing refused. Steal reached 13 to 56% on 8 machines |
| 23 | 19 | The same on other machines | p99 28 ms, `peak` 294 ms; 0.56 packets a message |
| 24 | Those of run 23 | Wire version 2, I/O threads | p99 20 ms, `peak` 34 ms; 0.56 packets a message |
| 25 | 25 of one core | `fleet-10k` with 250 daemons | 46% CPU, 34% when idle. 2,129 `slow_reconnect` and 696 `stalled`; the power loss took 26 s ([dial-congestion.md](dial-congestion.md)) |
| 26 | 200 | Final; `fleet.toml` | No violation. 1.79 million `peak` operations refused, 599,059 in quiet seconds |
| 27 | 994 of one core | Final; `fleet-10k.toml` | Failed; see below |

- The `peak` refusals did not reproduce on 19 machines, so their cause is open. The guess was the packet limit. In run 26 the busiest
  machines sent 16,000 to 21,000 packets/s, with the tunnel at 55 to 72% of a core, which does not support it.
- Sending several records in one call did not lower the packet count at this load.
- Run 25 did not predict run 27. With 1,000 machines, the median CPU before the load was 56% instead of 34%, so the rate did not leave
  half of it idle. Fewer keepalive packets were considered and not built ([idle-cost.md](idle-cost.md) has the cost of waking for them).
- Run 25's rebind never counted as recovered, because a connection was established just before the start time on another machine's
  clock. The checker now applies its 100 ms of tolerance there too, which gives 1.1 s.

### Restarts on one saturated machine

600 daemons on 8 cores, of which 120 restart; three machines, one run of each variant on each. Every run broke P3.

| Variant | Cold start, s | Recovery from the restart, s |
| --- | --- | --- |
| 0.1.0 | 38, 31, 30 | 24, 19, 20 |
| No `SCHED_BATCH` | 45, 44, 36 | 27, 24, 22 |
| Every thread `SCHED_BATCH` | 39, 35, 39 | 19, 21, 19 |

The connector therefore has its policy back. That change alone gave 31 against 31 s and 35 against 41 s, which is inconclusive.

One run without `SCHED_BATCH` counted 16,135 messages as `lost`, and its details were not kept. Of seven heavier runs, one counted
51,754: its drain did not finish, its examples were unconfirmed at the final close, and in neither run did a stream diverge.

### Figures of runs 26 and 27

| | `fleet.toml` | `fleet-10k.toml` |
| --- | --- | --- |
| Daemons; machines; cores of each | 2,400; 200; 4 | 9,940; 994; 1 |
| **Violations** | 0 | 69,537 `slow_reconnect`, 67,794 `stalled`, 36,647 `lost` |
| Messages checked | 287 million | 49 million |
| Messages/s | 1,547,000 | 392,000 |
| Sessions that connected | All 240,000, in 4.0 s | 992,098 of 994,000 |
| Longest reconnect | 3.6 s | 90 s |
| Mark-downs without an injected fault | 0 | 753 |
| Median machine CPU, inside the guest and from its host | 45%, 76% | 62%, 100% |
| Busiest monitor | 0.24 core, 203 MiB | 0.43 core, 137 MiB |
| Next commit after all monitors restart | 2.9 s, one with an empty disk | 7.3 s |

#### 2,400 daemons

p99 is that of the `replication` stream in the fault's worst second. It includes operations on the fault's targets.

| Seconds | p99, ms | Detection, s | Recovery, s |
| --- | ---: | ---: | ---: |
| All without a fault | 50 | | |
| 5% marked down | 41 | 0.06 | 0.18 |
| The same, with their sessions reset | 63 | | 0.32 |
| 5% rebind (the target for recovery is 0.5 s) | 90 | | 1.0 |
| 5% paused for 30 s | 33,286 | 5.3 | 7.8 |
| Power loss on 5% for 16 s | 15,838 | 1.1 | 4.5 |
| 10% partitioned for 21 s | Over 1% refused | 6.9 | 11.7 |

The `peak` stream, 8 daemons at 40,000 messages/s each way, does not keep up: 6.3% of its operations were refused, a third of
them in seconds without a fault. The cause is not established.

#### 9,940 daemons

p99 was 0.9 to 1.5 s before any fault, 1.8 s after the mark-down and 2.7 s after the rebind. The power loss took 19 s to detect.
No fault on daemons had fully recovered when the run ended.

The network affects all of these figures. Above 256 machines it delays the first packets between two of them by up to seconds, and
four machines lacked some of their links throughout. No stream diverged, so no confirmed or skipped message is among those counted as
`lost`. The five that the report describes were unconfirmed at the final close, which returned them to their senders.

## Release 0.3.0

| Run | Daemon machines | Code and load | Result |
| --- | --- | --- | --- |
| 28 | 25 of one core | c113c58; `fleet-10k` with 250 daemons of 200 peers, and its faults | 13 `slow_reconnect`, and no other violation |

This repeats run 25, once, on a commit before the release's last changes.

| | Run 25 | Run 28 |
| --- | --- | --- |
| `slow_reconnect` | 2,129 | 13, of 10.0 to 10.2 s, after the power loss of one machine |
| `stalled` | 696 | 0 |
| Idle CPU under load | 54% | About 62% |
| Idle CPU without load | 66% | About 85% |

Run 28 checked 1.24 million messages. Its quiet p99 was 14 ms, and it had no false mark-down.

**Open:** the rehearsal still breaks P3, and 0.3.0 has no run at full size.

The same rehearsal at e0bcaef, after the dial throttle replaced the window, failed too: 29 `slow_reconnect` of up to 10.5 s after the power loss, and no other
violation or false mark-down. The restarted machine had no idle time for 10 s, with 26% steal. The cold start fell from 22.5 to 11.0 s, on other machines. The
mark-down's second had a p99 of 9.4 ms and the rebind's 42 ms, against a quiet 10 ms. Three sampled machines were 48 to 74% idle under load. The
full size was not run, because the rehearsal failed. Five daemons a machine were not tried.

### The second rehearsals

Each has 200 peers a daemon and the load of `fleet-10k`. [dial-congestion.md](dial-congestion.md#a-restart-on-one-core-by-the-second) has the profile and the changes.

| Run | One-core machines; daemons on each | Code and faults | `slow_reconnect` | Longest reconnect, s | Busy without faults, median and maximum |
| --- | --- | --- | --- | --- | --- |
| 30 | 25; 10 | 87865ae; power loss on 2 | 349 | 12.1 | |
| 31 | 25; 10 | No crossing dials; all faults in 62 s, power loss on 3 | 523 | 13.3 | 37%, 52% |
| 32 | 25; 10 | And the longer backoff; power loss on 3 | 601 | 13.5 | 36%, 81% |
| 33 | 34; 6 | The same; all faults in 62 s, power loss on 3 | 0 | 6.8 | 24%, 33% |
| 34 | 34; 6 | 96acd03; the whole workload, power loss on 2 | 0 | 4.9 | 25%, 31% |

No run had another violation or a false mark-down. Runs 28 and 29 restarted one machine; with two or three, the slowest decides, and machines differ by a factor of 2. **Ten daemons
on such a core still break P3's 10 s.** Six pass, so five is the density for the full size. Five were not run, because 200 peers would have needed 47 machines.

### The refused `peak` operations

17 four-core machines ran 204 daemons at the rates of `fleet.toml`, with three `peak` daemons.

| Transport and faults | Refused | `peak` p99 without faults, ms | Busy, median and maximum |
| --- | --- | --- | --- |
| seqlink, none | 0 of 1.5 million | 25 | 51%, 56% |
| `tcp`, none | 0 of 1.5 million | 24 | 44%, 57% |
| seqlink, 2 machines paused for 30 s | 87,892 of 3.6 million, none outside the fault | 23 | 48%, 57% |

All refusals came from one session, whose receiver was paused, until the sender avoided it 8 s later. That can explain the two thirds of run 26's refusals that fell in
faults. The other third did not reproduce at this size, and the report now names the sessions and their machines' load.

## Release 0.5.0

### The questions for 200 machines

One machine cannot carry 2,400 daemons at this load, and its emulated network only approximates the fleet's. Release 0.4.0 failed there, with waits of 88 s and 16% of `peak` refused.

1. Does `fleet.toml` pass now that the replay leaves its rate to TCP?
2. Does plain TCP carry the same load on the same machines, and what limits the busiest connections?
3. With `fleet-failover.toml`, how long do surviving writes wait in a silent failure, and do the fleet's ordinary delays cause false verdicts or a retry storm?

### Three runs of 40db56c

206 machines, 202 core-hours. The code had fast failover, shards and handshake admission, and no admission by delay. docs/performance-fleet.md has the figures of the second and third.

**`fleet.toml`, seed 7401, failed, and does not answer question 1.** Distributing the command took 58 of the 60 s that were left for the start, so the daemons started 2 s before the load.
The power loss also lasted 25 s instead of 15. As a cold start under full load, it had 282 million messages without a loss, a duplicate or a wrong value from the monitors. It also had
1,219,196 `slow_operation`, 86,741 `undrained`, 11,756 `stalled`, 2,742 `slow_reconnect` of up to 129 s, 24 false mark-downs and 916 false verdicts. 9.6% of `peak` was refused.
Host 51, whose steal time was nearly twice its own CPU time, never recovered. Whether handshake admission contributes is not known.

A first start of `fleet-failover.toml` was 24 s late for the same reason, and was stopped.

**Question 2.** Plain TCP, also on seed 7401, refused 8.6% of `peak` without any fault. Its five refusing sessions are among seqlink's, and the worst is the same.
The `ss` sample took each machine's two busiest sockets, which were mostly the tunnel's. Of seqlink's, three samples had unsent data, with a BBR window of 31 to 63 segments,
a minimum round trip of under 2 ms and a current one of 28 to 247 ms. That fits bug 201. CUBIC was not tried.

**Question 3** (seed 7402). There was no retry storm. The waits exceed the time to the verdict by 1 to 2 s, for an unknown reason.
The leader's rate-limited log has five times as many `is_slow` lines as `unanswered_probes` lines, so most of the 439 false verdicts are probably of slowness.

### The questions for 1,000 machines

One machine carries 16,000 simulated daemons at the monitors, but not their 1.2 million sessions.

1. Do 12 daemons of 200 peers on two cores keep P3 through a cold start, a storm and a power loss, and which rate leaves a third of the CPU idle? 24 machines answer that.
2. Do 11,928 daemons pass `fleet-12k.toml` without a violation or a false mark-down, and how long do the monitors need for their boot and for their own restart?

**The rehearsal (c06604cf, seed 7511, 288 daemons on 24 machines, 5 core-hours)** had no violation, false mark-down or false verdict. The machines were 40% busy, at most 51%. After the power loss of two
machines the verdict took 252 ms, surviving writes waited 134 ms, and the longest reconnect took 3.1 s. The monitors' stores were not compared, because their files were fetched too early.

### The question for 25 machines

Does `fleet-failover.toml`, with 300 daemons, meet its target once a returning daemon stays flagged until it has written its backlog? Does CUBIC carry `peak` where BBR does not?

### The question for 500 machines

A second rehearsal (37456d33, seed 7513) passed with all five stores compared, and had 5 false verdicts. **More than 500 machines were not available, so `fleet-12k.toml` has no run at its size.**
494 machines at the same density ask the same question of 5,928 daemons.

### Results

| Run | Machines; core-hours | Code, seed | Result |
| --- | --- | --- | --- |
| `fleet-failover.toml`, 300 daemons, BBR | 31; 9 for both | 0c3182fe, 7512 | No violation. 15 false verdicts, all on one saturated host. 2.5% of `peak` refused |
| The same with CUBIC | | | No violation. 1 false verdict. 3.4% of `peak` refused, on the same sessions |
| `fleet-12k.toml`, 5,928 daemons | 500; 172 | 37456d33, 7514 | 14,252 `slow_reconnect` of up to 13.1 s, 304 false verdicts. The machines were 47% busy, at most 91% |
| `fleet.toml` | 206; 156 for all three | ef1f8520, 7515 | 53,156 `slow_operation`, 4,921 `undrained`, 2,888 `stalled`, 500 `slow_reconnect` of up to 42 s, 2 false mark-downs |
| `fleet-failover.toml` | | | 25,537 `slow_operation`, 843 `stalled`, 82 `slow_reconnect`, 65 false verdicts |
| Plain TCP, 20 s | | | 18,435 `slow_operation`, and 2 messages unconfirmed at the end |

**500 machines.** No epoch was committed for 5.7 s while the restarted daemons waited for their boots: urgent epochs had left an unbounded debt in the epoch budget (bug 420).
Surviving writes waited 2.6 s in the power loss. Applying that fault took 3.8 s, which is included in its times.

**200 machines, again with the three questions above.** These runs precede the fix of bug 420.

1. `fleet.toml` does not pass.
2. Plain TCP does not carry the load either, and was worse than on the earlier machines: its `replication` p99 was 1.3 s against 0.3 s. Among each machine's 12 sockets with the most unsent data, the median TCP round trip was 159 ms, and 540 to 815 ms on seven machines. The minimum is under 2 ms.
   seqlink refuses more than TCP there, and also refuses `replication` on the machines of the `peak` daemons, because admission by delay sheds what TCP queues.
3. There was no retry storm (0.7% of the operations), but the waits were 6.3 and 8.9 s, against 1.8 and 3.6 s before. Whether the machines or the code made that difference is not known.

The monitors' logs were not collected in any of these runs.

### The question for 500 machines, again

More than 500 machines were still not available. Do 5,928 daemons keep P3 through the power loss, now that bug 420 is fixed?

**The run (ea9e486b, seed 8001, 494 machines, 173 core-hours) failed, through one machine.** It had 3,610 `stalled`, 4,868 `slow_operation`, 1,825 `slow_reconnect`, one false mark-down
and 103 refused writes of 5.3 million. Nothing was lost, duplicated or reordered. The median machine was 31% busy. Host 217 was 100% busy from before the load to its end, while each of its 12 daemons
got at most 0.02 cores, and its files could be fetched only at the second attempt. Its writes waited up to 73 s, and its daemons alternated between `stalled` and `up`.

With that host listed as cut off for the whole run, the report has no violation. That is weaker than a pass, because an external fault in every second also empties the `healthy_*` figures.
It does answer the question: the longest other reconnect took 7.7 s, against 13.1 s before the fix, and surviving writes waited 0.59 s in the power loss, against 2.6 s. The other hosts had 262 false verdicts.
The power loss came at 29 s instead of 38, by a mistake in the schedule.

### The questions for 200 machines, a third time

The three questions stand. Since the last run, admission counts TCP's round-trip time and refuses only against a queue that refusals shorten, and a host with a saturated link can be flagged.
Both were reproduced on one machine first, with uneven packet rate limits.

**Three runs of ba85644a (206 machines, 171 core-hours) failed again.** docs/performance-fleet.md has the table.

| Run | Seed | Violations |
| --- | --- | --- |
| `fleet.toml` | 8002 | 128,140 `slow_operation`, 129,333 `undrained`, 10,889 `stalled`, 2,323 `slow_reconnect` of up to 55 s. 32,637 operations were reset outside a fault |
| `fleet-failover.toml` | 8003 | 1,683 `slow_operation`, 164 `stalled`, 26 `slow_reconnect` of up to 15 s |
| Plain TCP, 20 s | 8002 | 15,137 `slow_operation` |

1. `fleet.toml` does not pass, and is worse than the last run. So is plain TCP, which refused 22% of `peak` against 4.8%. The machines and the seed differ, so these runs do not compare the two commits.
2. Among each machine's 12 sockets with the most unsent data, the median round trip was 196 ms, and 1.2, 2.1 and 2.5 s on hosts 13, 12 and 198. Host 12 was in the partition, and had not reconnected
   55 s later. The examples of `stalled` and `slow_reconnect` in `fleet-failover.toml` all name host 198.
3. Surviving `replication` writes waited 1.0 s in the pause and 2.5 s in the partition, against 6.3 and 8.9 s before. Both are within four times the quiet p99 of 0.72 s.
   `peak` misses that target, because it is refused with and without faults.

**The limit that remains:** a machine whose link carries less than its load has no capacity for a replay, and these machines have a few such links in every run. The library refuses that machine's excess, but
does not get it reconnected within 10 s. No run has had 200 machines whose network carries `fleet.toml`, so whether seqlink would pass there is not known.

Their figures, which the manual no longer has: `fleet.toml` delivered 1,441,000 messages a second at 65 µs each, with a p99 of 1.8 s between healthy daemons, 23% of `peak` refused, one false mark-down and 539 false verdicts.
`fleet-failover.toml` had 1,559,000 at 61 µs, 0.76 s, 6.6% and 224. Plain TCP had 1,461,000 at 45 µs, 1.0 s and 22%. The next runs are in [time-table-fleet.md](time-table-fleet.md).
