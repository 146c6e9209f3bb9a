# Figures of the fixes for 0.5.1

## The main number after the first fixes

cbf51342 and 4f3bb968 ran alternately on an otherwise idle virtual machine with 32 cores, each with its own load generator. The generator's code is the same, except for one field of its manifest.
A cell is the surviving writes' worst-second p99 in ms, for each fault of the workload. The first pair had much steal time: its CPUs waited 856 s (0.5.0) and 326 s for the host, against under 10 s in the others.

| Workload | Seed | 0.5.0 | 4f3bb968 | CPU time for a message, µs | False verdicts |
| --- | --- | --- | --- | --- | --- |
| `silent` | 9201 | 721; 411 | 235; 88 | 55.7 to 57.2 | 0 to 0 |
| | 9202 | 71; 90 | 69; 88 | 66.3 to 66.8 | 0 to 0 |
| | 9203 | 80; 56 | 80; 86 | 65.0 to 65.8 | 0 to 0 |
| `failover` | 9201 | 155; 132 | 88; 64 | 66.4 to 66.0 | 0 to 0 |
| | 9202 | 62; 111 | 43; 122 | 66.5 to 68.0 | 0 to 0 |
| | 9203 | 84; 107 | 103; 113 | 65.2 to 66.3 | 0 to 0 |
| `power-loss` | 9201 | 120; 512 | 130; 189 | 61.8 to 68.2 | 0 to 0 |
| | 9202 | 44; 218 | 86; 138 | 67.1 to 67.2 | 0 to 0 |
| | 9203 | 40; 16 | 88; 13 | 64.3 to 66.7 | 0 to 0 |
| `zone-loss` | 9201 | 6,182 refused | 1,409 | 69.4 to 71.8 | 2 to 0 |
| | 9202 | 705 | 512 | 66.2 to 63.8 | 1 to 0 |
| | 9203 | 478 | 528 | 66.4 to 68.6 | 1 to **1** |

No run had a false mark-down. The only violations were 23,311 `slow_operation` in 0.5.0's first `zone-loss`.

- The main number shows no change beyond the spread of the seeds, with one possible exception: a single host's power loss took 86 and 88 ms in the quiet pairs, against 44 and 40. The manual's range for 0.5.0 is 39 to 103.
- A message took more CPU time in 7 of the 8 quiet pairs, by 1.5% at the median.
- One `zone-loss` run still has a false verdict, which is not diagnosed.

The fixes of bugs 753 to 766 came later, and are not in these runs.

## The monitors and locks

cbf51342 and 7236cfbf ran alternately, three times each, on the same kind of machine. One run of 0.5.0 had much steal time (134 s), and is left out. It had 11,158 writes a second.

| Measure | 0.5.0 | 7236cfbf |
| --- | --- | --- |
| Writes a second, 256 clients | 35,850; 34,047 | 34,546; 31,074; 33,387 |
| Transactions a second | 32,240; 30,073 | 31,905; 29,600; 29,017 |
| A free lock of 64 B, ms: C++; C; Python; the command | 3.9-4.2; 4.5-4.6; 4.1-4.2; 41-47 | 5.1-5.3; 6.1-7.2; 5.1-5.5; 43-50 |
| The same with 64 KiB | 4.9; 5.4-5.7; 4.7-5.1; 43-46 | 6.9-8.1; 8.3-10.1; 7.0-7.9; 44-49 |

Writes are 2 to 4% fewer in the two quiet pairs. The other rows of `measure_features.py` differ by less than their spread, except that reading 500 epochs of 64 KiB took 123 to 147 ms instead of 115 to 122 in the libraries.

## After the speed changes

cbf51342 and 77f9e100 ran alternately on an idle virtual machine with 32 cores, with seeds 52101 to 52103. Each had its own load generator, whose code is the same except for one field of its manifest.
Steal time was under 1% in every run. Each cell has the three seeds. A p99 is that of the surviving writes in the worst second, and "refused" there means over 1%.

| Measure | 0.5.0 | 77f9e100 | Target |
| --- | --- | --- | --- |
| `storm-full`: violations | 182,410; 197,019; 180,854 | 0; 0; 0 | 0: met |
| Refused | 168,673; 92,480; 86,180 | 14,758; 19,086; 2,600 | 0: **missed** |
| Recovery from the restart, s | 11.0; 10.6; 10.6 | 5.3; 5.4; 5.2 | 4: **missed** |
| Cold start, s | 39.5; 36.8; 33.0 | 17.2; 16.4; 16.7 | 19: met |
| CPU time for a message, µs | 110.7; 110.1; 108.3 | 87.4; 87.7; 86.9 | A fifth less: 21, 20 and 20%, so just met |
| p99 in the mark-down, and in the reset, ms | 243, refused; 105, 419; 94, 478 | 44, 201; 73, 126; 60, 193 | |
| False verdicts | 1; 3; 1 | 0; 0; 0 | |
| An idle daemon, % of a core | 0.305; 0.291; 0.272 | 0.248; 0.237; 0.248 | Half: **missed** |
| `storm-overlap`: refused | 73,484; 40,052; 66,038 | 17,944; 10,151; 1,398 | 0: **missed** |
| Its worst second | Refused in all | Refused; refused; 1,275 ms | 1 s: **missed** |
| `failover`: p99 of its two faults, ms | 105, 52; 58, 147; 84, 78 | 52, 67; 73, 46; 67, 51 | 50: **missed in 5 of 6** |
| `storm`: p99 of the reset, ms | 10.7; 11.8; 10.5 | 10.7; 11.3; 11.5 | 4.5: **missed** |
| `storm`: CPU time for a message, µs | 65.4; 66.6; 65.5 | 65.5; 65.1; 64.3 | |
| `silent`: p99 of its two faults, ms | 78, 56; 111, 56; 88, 124 | 82, 58; 113, 64; 78, **352** | 150: **missed in 1 of 6** |
| `silent`: refused, including the writes of the faults' targets | 0; 0; 21,903 | 38,512; 58; 32,257 | |

No run had a false mark-down, and those with 400 or 500 daemons had no violation and no false verdict. With 400 daemons a message costs what it did: the gains are in idle work and sparse sessions, which that load hardly has.

Two earlier runs of `storm-full` on hosts with about 6% steal time refused 124,500 and 215,000 writes. The first had 18 false verdicts, and the second 65,697 `slow_operation`. So the workload passes only with nearly all of its 32 cores.

### The last fixes

ebc862c7 adds the fixes of bugs 786, 794, 802 and 804, and the turns beside a stuck replica. It ran on another host.

| Run | 0.5.0 | ebc862c7 |
| --- | --- | --- |
| `silent`, seed 52103, much steal time: p99, ms; refused | 214, 159; 22,008 | **620**, 138; 36,458 |
| The same on the quiet host | 99, 120; 9,584 | 96, 105; 41,912 |
| Seed 52101, quiet | 86, 120; 17,155 | 75, 58; 38,976 |
| `storm-full`, seed 52103, in a run with much steal time | | No violation, one false verdict, 68,300 refused, recovery 6.2 s, cold start 19.4 s, 88 µs |
| `storm-full`, seed 52104, quiet, beside the time table's sampler | | No violation, 42,651 refused, recovery 6.0 s, cold start 18.3 s |

Both runs of `storm-full` are worse than the three above. The host, the sampler and the bound of bug 804 can each be the cause, and they were not told apart.
The refusals in `silent` are [bug 806](bug-806-paused-daemon-refuses-more-of-its-backlog.md).

### What stands in the way

| Miss | Obstacle and measurement |
| --- | --- |
| `storm-full`'s refusals and recovery | The restart needs 63 CPU-s, and the load leaves about ten cores ([storm-cost.md](storm-cost.md)). In a full machine the busiest loop gets 0.05 cores, and needs 0.13 without any send ([send-coalescing.md](send-coalescing.md)) |
| An idle daemon | The system calls of its keepalives and address probes alone are 41% of the old time, and fewer would detect faults later ([sparse-sessions.md](sparse-sessions.md)) |
| `storm-overlap` | The load takes 87% of the machine, and its four busiest daemons a core each ([bug 703](bug-703-refusals-in-overlapping-storms.md)) |
| `failover` | The 20 processes need 0.4 CPU-s to start, on the survivors' cores |
| The reset | It is a burst of 70 µs for each session, which fills the machine for 25 to 30 ms. The target needs a third of that |
| A hot daemon | Met during a shortage, in single runs: it catches up within 2 s, and completes as much as 0.4.0 or more. Over a whole run, 0.4.0 completes more, because it queues what admission refuses |

The fleet has not run with these changes.

## After the fixes of overload and tenants

cbf51342 (0.5.0) and 1b3071c8 ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores. Each was built with `make build`, and ran `build/release/bin/seqlink bench workloads/W.toml --seed S --json` with its own load generator and checker. The workloads are unchanged. The newer checker also checks the latency of writes that fail over.

Each cell has the seeds 53101, 53102 and 53103, and no run is left out. A p99 is that of the surviving writes in the worst second, as `replication`/`peak`. "Refused" there means over 1%.

| Measure | 0.5.0 | 1b3071c8 |
| --- | --- | --- |
| `storm-full`: violations | 200,486; 102,434; 188,366 | 0; 0; 0 |
| Refused | 124,544; 168,879; 136,672 | **17,727; 9,899; 5,668** |
| p99 in the mark-down, ms | 25/159; 17/44; 13/57 | 12/40; 13/39; 9/19 |
| p99 in the reset, ms | 185/537; 73/185; 82/218 | 120/247; **111/206**; **109**/176 |
| p99 in the restart, ms | 3,490/refused; 2,349/refused; 2,550/refused | 2,215/refused; 1,913/refused; 1,946/refused |
| Recovery from the mark-down, and from the reset, s | 0.30, 1.86; 0.29, 1.76; 0.09, 1.76 | 0.29, 1.75; 0.08, 1.76; 0.08, 1.76 |
| Recovery from the restart, s | 10.8; 7.5; 8.2 | **5.4; 5.0; 4.9** |
| Cold start, s | 37.4; 30.1; 29.5 | 16.5; 16.6; 15.2 |
| CPU time for a message, µs | 109.0; 96.5; 100.9 | 87.3; 86.5; 84.9 |
| False verdicts | 2; 3; 1 | 0; 0; 0 |
| Steal time, % | 0.11; 0.01; 0.01 | 0.04; 0.02; 0.01 |
| `silent`: p99 in the partition, ms | 71/31; 75/67; 75/15 | 75/56; 78/66; 69/20 |
| p99 in the pause, ms | 58/57; 62/96; 64/99 | 63/64; 66/111; 61/94 |
| Refused, none of them a surviving write in a fault | 11,736; 0; 0 | 11,169; 0; 0 |
| Recovery from the two faults, s | 2.19, 1.37; 1.77, 1.55; 1.81, 1.37 | 2.12, 1.47; 1.95, 1.16; 1.71, 1.40 |
| Cold start, s | 4.8; 4.4; 4.6 | 3.1; 2.8; 2.7 |
| CPU time for a message, µs | 64.7; 64.4; 64.5 | 63.7; 64.3; 64.2 |
| Steal time, % | 0.10; 0.02; 0.03 | 0.08; 0.03; 0.02 |
| `failover`: p99 in the daemons' restart, ms | 21/92; 19/34; 29/48 | 18/37; 17/10; 19/44 |
| p99 in the hosts' restart, ms | 25/71; 23/90; 25/88 | 18/35; 18/39; 20/**61** |
| Refused | 0; 0; 0 | 0; 0; 0 |
| Recovery from the two faults, s | 1.60, 1.77; 1.49, 1.72; 1.53, 1.67 | 1.60, 1.54; 1.51, 1.51; 1.46, **1.96** |
| Cold start, s | 4.4; 4.6; 4.5 | 2.9; 2.9; 2.9 |
| CPU time for a message, µs | 65.8; 64.6; 65.1 | 64.7; 64.2; 64.7 |
| Steal time, % | 0.07; 0.02; 0.01 | 0.03; 0.02; 0.02 |

No run had a false mark-down. No run of `silent` or `failover` had a violation or a false verdict.

- These runs show no cost of the fixes. `storm-full` has the refusals, recovery, cold start and CPU time of 77f9e100's earlier runs, or slightly better ones. That comparison is across hosts and seeds: the commit just before the fixes did not run, and 0.5.0 too was faster here than then. So a small cost is not excluded.
- `silent` is within 15 ms of 0.5.0 in the worse stream of every fault, and meets 150 ms in all six. `failover` meets 50 ms in five of six.
- `storm-full` still misses its targets of no refusal and a recovery in 4 s. A message takes 19.9, 10.3 and 15.9% less CPU time than in 0.5.0, which **misses** the target of a fifth.
- Worse than 0.5.0: the reset's `replication` p99 in two pairs of three, and one recovery in `failover`.

The commits after 1b3071c8 are not in these runs. Some change `admission_controller.cc` and `unresponsive_detector.cc`.

## The other rows, before the release

cbf51342 ran alternately with the named commit, on an otherwise idle virtual machine with 32 cores.

**Power losses,** on ca21f74e, with the seeds 54101 to 54103. A cell is the worse stream's p99 in ms. The third seed's rack has only 4 or 5 daemons. No run had a violation, a refusal or a false mark-down.

| Fault | 0.5.0 | ca21f74e |
| --- | --- | --- |
| `power-loss`: a host | 42; 21; 63 | 16; 14; 15 |
| A rack | 155; 159; 13 | 189; 107; 3 |
| `power-loss-leader`: a partition | 310; 277; 327 | **419; 386; 419** |
| A rack | 310; 310; 15 | **436; 453;** 9 |
| `zone-loss` | 654; 738; 386 | 638; 554; 503 |
| Its false flags | 2; 0; 0 | 0; 0; 0 |

A fault that includes the leader takes 90 to 140 ms longer. That matches the stated cost of [bug 820](bug-820-cut-daemon-without-monitor-is-flagged.md), but was not bisected.

**The monitors and the interfaces,** on da8f3a00. The manual has its figures. These are the largest differences:

| Measure | 0.5.0 | da8f3a00 |
| --- | --- | --- |
| Writes a second, 256 clients | 33,900 | 33,700 |
| Transactions a second, one client with 1 and 256 in flight | 698; 35,900 | **631; 33,400** |
| 10,000 daemons start, s; all monitors restart and answer everyone, s (one run) | 11.0; 38.1 | 5.5; 11.4 |
| A mark-down reaches 15,000 clients, ms (one run) | 229-347 | 171-243 |
| It reaches 30,000 clients, ms (one run, with 3% steal time in both) | 220-239 | **335-386** |
| A free lock in C++, ms | 4.1 | **5.7** |
| The first `cluster up`, s | 0.44 | **1.8** |

The slower `cluster up` repeats, and concerns only a new cluster: a later one takes 0.6 s in both releases. Its daemons boot up to 1.1 s apart, probably because a follower now serves the map only once it has reached a heartbeat of the leader.
The 30,000 clients were not repeated, so that difference is not confirmed. The larger values, sync and backup did not run.

**The data path,** on da8f3a00, and its rows for one core and for replicated writes three more times on 0b79fae2. Replicated writes were 51,000 a second on one core and 176,000 to 198,000 on four, against 44,000 to 49,000 and 153,000 to 159,000.
The manual's plain writes on one core are the median of those three runs. Sends from application threads were a quarter slower, which is [bug 885](bug-885-send-wait-waits-for-ended-messages.md).
With its fix, on ca21f74e, they were 416,000 to 460,000 a second, against 413,000 to 446,000.

## A lost link between zones, slow daemons and overload

cbf51342 (0.5.0) and c437ad7a ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores. Each was built with `make build`, and ran `build/release/bin/seqlink bench W.toml --seed S --json` with its own load generator and checker.
Each cell has the seeds 54201, 54202 and 54203, and no run is left out. A pair such as 3.3/8.7 is `replication`/`peak`. Bold figures of c437ad7a miss a target or are worse than 0.5.0.

| Measure | 0.5.0 | c437ad7a | Target |
| --- | --- | --- | --- |
| `zone-link`: longest wait in the zone that continues, ms | 3,503; 2,353; 2,257 | 2,423; **3,105; 2,375** | 10,000 |
| Until the verdict, ms | 3,250; 3,282; 2,216 | 2,286; 3,203; **2,299** | |
| p99 after the verdict, ms | 12/14; 11/9; 12/13 | **17/31; 16/18; 18/32** | |
| p99 of the quiet seconds, ms | 3.3/8.7; 4.9/7.7; 4.1/2.7 | **7.2/243; 7.2/15; 6.3/3.5** | |
| Targets with a verdict, of 259 | 124; 121; 121 | 112; 112; 112 | |
| Refused, none of them a surviving write in the fault | 24,312; 79,015; 514 | 23,214; 77,545; **532** | |
| Recovery, s | 3.13; 2.24; 2.10 | 2.78; **2.39; 2.27** | |
| Steal time, % | 0.66; 0.09; 0.14 | 0.72; 0.05; 0.11 | |
| `slow`: until the verdict on slow handlers, ms | 1,718; 1,617; 2,026 | **1,768; 1,798;** 1,987 | 2,000 |
| Until the verdict on delayed packets, ms | 1,707; 1,578; 2,749 | **1,741; 1,997;** 1,694 | 2,000 |
| p99 after the two verdicts, against a quiet p99 | 1.2, 1.4; 0.9, 1.9; 1.0, 4.5 | 1.1, 1.4; **1.0, 2.0; 1.4, 6.5** | 2, which only 6.5 misses |
| Worst-second p99 of the two faults, worse stream, ms | 31, 30; 4, 32; 76, 38 | **69,** 31; 4, 32; **122,** 40 | |
| Refused, none of them a surviving write in a fault | 0; 0; 30 | 0; 0; 21 | |
| Steal time, % | 0.76; 0.12; 0.43 | 0.09; 0.04; 0.05 | |
| `other-channel`: light p99, ms | 6.6; 6.2; 6.6 | 3.9; 4.2; 4.1 | |
| Quiet p99, ms | 0.72; 0.64; 0.67 | 0.67; 0.67; 0.66 | |
| Their ratio | 9.1; 9.6; 9.8 | **5.8; 6.2; 6.3** | 5 |
| The flood's completed messages | 698,870; 706,253; 705,285 | 697,799; 697,581; 705,242 | |
| The flood's admitted p99, ms | 445; 436; 445 | **638; 621; 604** | |
| Refused, all of them the flood's | 980,744; 973,618; 974,696 | 981,815; 982,290; 974,739 | |

None of these runs had a violation, a false verdict or a false mark-down. `other-channel` ran on 16 cores, with no steal time.

The overload rows use the 4 KiB client writes of [admission.md](admission.md): 60 daemons on four cores (`taskset`). The four overloaded runs of a seed ran at the same time, and the run at 0.8 times beside `other-channel`, each on cores of its own.
The load is a multiple of that page's capacity of 60,000 writes a second, **which was not measured again on this host**. "From second 1" has a warm-up of 1 s and lasts 9 s. "From second 5" is a separate run, with 5 s of each. Steal time was 0.00% in all.

| Load | Measure | 0.5.0 | c437ad7a |
| --- | --- | --- | --- |
| 0.8 times | Refused | 0; 0; 0 | 0; 0; 0 |
| | p99, ms | 285; 185; 231 | 168; 147; 151 |
| 2 times, from second 1 | Admitted p99, ms | 1,577; 889; 940 | **1,141; 1,544; 1,443** |
| | Goodput, 1/s | 78,200; 94,800; 85,600 | 88,900; **80,000; 83,900** |
| | Refused | 376,476; 227,374; 310,283 | 279,791; 360,072; 325,664 |
| 4 times, from second 1 | Admitted p99, ms | 2,215; 1,007; 3,020 | **1,342; 2,684; 2,886** |
| | Goodput, 1/s | 71,400; 82,100; 68,800 | 79,400; **69,400; 64,600** |
| | Refused | 1,517,575; 1,420,220; 1,541,359 | 1,445,563; 1,534,889; 1,580,401 |
| | Violations | 0; 0; 42 `slow_operation` | 0; 0; 0 |
| 2 times, from second 5 | Admitted p99, ms | 1,208; 872; 906 | 956; **1,007; 973** |
| | Goodput, 1/s | 86,400; 95,700; 88,500 | 93,300; **83,900; 86,200** |
| | Refused | 168,632; 121,521; 157,787 | 134,326; 180,985; 169,620 |
| 4 times, from second 5 | Admitted p99, ms | 1,577; 889; 906 | 956; **1,074; 990** |
| | Goodput, 1/s | 88,800; 93,500; 88,400 | **86,600; 80,000; 83,900** |
| | Refused | 756,093; 731,407; 758,750 | 767,121; 801,233; 781,593 |
| | False verdicts | 0; 0; 0 | 0; **2**; 0 |

There was no other violation or false verdict, and no false mark-down.

- **c437ad7a had two false verdicts** at four times the capacity, with seed 54202. They are not diagnosed, and the run was not repeated.
- Its goodput under overload is lower than 0.5.0's in 9 of 12 pairs, by 4% at the median of all 12. The ranges of the two commits overlap, except at four times the capacity from second 5.
- In `zone-link`, its p99 after the verdict and in the quiet seconds is higher in all three pairs. That is not diagnosed either.

The commits after c437ad7a are not in these runs. a46c1e26 changes a zone's flags.

## At the release checks

cbf51342 (0.5.0) and 7605b45e ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores. Each was built with `make build`, and ran `build/release/bin/seqlink bench workloads/W.toml --seed S --json` with its own load generator and checker. The workloads are unchanged.

Each cell has the seeds 54204, 54205 and 54206, and no run is left out. Four runs of the first seed had over 1% steal time, three of them 0.5.0's. A fault's p99 is that of the surviving writes in the worst second, as `replication`/`peak`. "Refused" in a p99 means over 1%.

| Measure | 0.5.0 | 7605b45e |
| --- | --- | --- |
| `storm-full`: violations | 404,890; 143,847; 67,040 | 0; 0; 0 |
| Refused | 266,043; 63,269; 115,734 | **5,744; 11,719; 17,251** |
| p99 in the mark-down, ms | 29/134; 27/201; 12/23 | 14/69; 12/38; **19/46** |
| p99 in the reset, ms | 1,309/refused; 168/570; 90/302 | 128/227; 124/227; **138**/206 |
| p99 in the restart, ms | 4,294/refused; 3,020/refused; 2,349/refused | 2,047/refused; 1,980/refused; 2,080/refused |
| p99 of the quiet seconds, ms | 15/refused; 14/55; 3.9/554 | 4.2/9.7; 2.6/4.6; **5.1**/13 |
| Recovery from the mark-down, and from the reset, s | 0.30, 2.40; 0.29, 1.91; 0.09, 1.81 | 0.09, 1.79; 0.29, 1.74; **0.29, 1.85** |
| Recovery from the restart, s | 12.0; 12.0; 8.8 | **5.8; 5.8; 6.6** |
| Cold start, s | 38.2; 36.8; 29.1 | 18.3; 16.7; 18.0 |
| CPU time for a message, µs | 120.7; 110.8; 96.7 | 86.8; 87.8; 90.0 |
| False verdicts | 6; 0; 0 | 0; **1**; 0 |
| Steal time, % | 1.20; 0.35; 0.02 | 0.10; 0.03; 0.14 |
| `silent`: p99 in the partition, ms | 71/111; 76/138; 80/76 | 78/115; 84/138; 69/66 |
| p99 in the pause, ms | 65/80; 53/40; 61/115 | 71/109; 52/47; 53/76 |
| p99 of the quiet seconds, ms | 2.8/7.3; 1.8/2.2; 1.7/168 | 5.0/**721**; 1.7/2.2; 2.2/**621** |
| Refused, none of them a surviving write in a fault | 12,173; 0; 397 | 13,971; 0; 0 |
| Recovery from the two faults, s | 2.09, 1.38; 1.81, 1.44; 1.84, 1.57 | 2.77, 1.55; 1.90, 1.29; 1.76, 1.46 |
| Cold start, s | 5.5; 4.6; 4.7 | 3.2; 2.8; 2.7 |
| CPU time for a message, µs | 66.4; 67.3; 63.3 | 66.5; 65.0; 65.2 |
| Steal time, % | 2.56; 0.14; 0.04 | 2.47; 0.05; 0.14 |
| `failover`: p99 in the daemons' restart, ms | 23/99; 32/101; 22/96 | 19/**62**; 17/**63**; 22/**63** |
| p99 in the hosts' restart, ms | 29/122; 25/73; 24/94 | 24/**50.3**; 22/**88**; 19/37 |
| p99 of the quiet seconds, ms | 6.6/4.9; 2.1/2.3; 1.4/1.7 | 2.2/3.7; 1.4/1.9; 1.5/2.1 |
| Refused | 0; 0; 0 | 0; 0; 0 |
| Recovery from the two faults, s | 2.00, 1.92; 1.60, 1.68; 1.57, 1.59 | 1.81, 1.81; 1.45, 1.71; 1.56, 1.78 |
| Cold start, s | 5.0; 4.7; 4.6 | 2.9; 2.9; 3.0 |
| CPU time for a message, µs | 68.3; 67.2; 65.5 | 67.6; 65.4; 68.1 |
| Steal time, % | 1.83; 0.07; 0.04 | 0.38; 0.05; 0.21 |

No run had a false mark-down. No run of `silent` or `failover` had a violation or a false verdict. 0.5.0's violations are `slow_operation`, `slow_reconnect` and `stalled`.

- `silent` meets 150 ms in all six faults. `failover` **misses** 50 ms in five of six, and is faster than 0.5.0 in five.
- **One run of `storm-full` had a false verdict**, with almost no steal time. It is not diagnosed.
- `storm-full` still misses its targets of no refusal and a recovery in 4 s. The recovery took 5.8 to 6.6 s, against 1b3071c8's 4.9 to 5.4 s. That comparison is across hosts and seeds, and 0.5.0 too was slower here, so a regression is neither shown nor excluded.
- A message of `storm-full` takes 28, 21 and **7%** less CPU time than in 0.5.0, against the target of a fifth. The first pair favors 7605b45e, because 0.5.0 had more steal time.
- In `silent`, the quiet seconds' `peak` p99 is **721 and 621 ms** in two runs, against 0.5.0's 7 and 168 ms. The second had little steal time. It is not diagnosed.
