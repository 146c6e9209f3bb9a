# Where the time goes on 200 machines, after the speed changes

## The questions

One machine cannot carry 2,400 daemons at the load of `fleet.toml`, and [the first table](time-table-fleet.md) is of release 0.5.0.

1. What is the highest rate of `peak` at which plain TCP refuses nothing on these machines? **4,000 operations a second, a fifth of the file's.**
2. At that rate, with all faults, does seqlink have a violation or a false mark-down? **It has violations of the time bounds, and no false mark-down.** The target is missed.
3. With `fleet.toml` unchanged, does every session reconnect within 10 s, and does any reset outside a fault? **The longest took 9.4 s, and none reset outside a fault.** At the lower rate, 120 took longer.

## Method

da47d6c8, seed 9301, one run of each, in the order of this page. The machines and the programs are as for the first table, but they are other virtual machines, on other hosts. That took 280 core-hours.
The fixes after da47d6c8 have not run on a fleet.

## Plain TCP, 30 s without faults

Only the rate of `peak` changes. `replication` stays at 100 operations a second for each daemon.

| `peak`, operations/s | Refused: `replication`; `peak` | `replication`, p99 in s | `slow_operation` |
| ---: | --- | ---: | ---: |
| 20,000 | 9,379; 504,880 | 32 | 448,637 |
| 14,000 | 2,061; 184,232 | 8.1 | 154,005 |
| 10,000 | 435; 19,157 | 1.6 | 17,830 |
| 6,000 | 0; 3,801 | 0.77 | 1,878 |
| 4,000 | 0; 0 | 1.0 | 1,888 |
| 2,000 | 0; 0 | 1.9 | 18,552 |

**Plain TCP has violations at every rate,** and more at 2,000 than at 4,000. The rate matters less than which machines lose their CPU time in that minute.
At 20,000 it did far worse than beside the first table, so the two fleets cannot be compared.

## seqlink, 180 s with all faults

| | `peak` at 4,000 | `fleet.toml` |
| --- | --- | --- |
| Messages a second; CPU time for each | 1,077,000; 83 µs (TCP: 58) | 1,526,000; 61 µs (TCP: 43) |
| `replication`: median; p99 between healthy daemons | 8.7 ms; 0.86 s | 20 ms; 0.91 s |
| Refused, with the faults' own: `replication`; `peak` | 0.18%; 4.0% | 0.15%; 10.7% |
| `slow_operation`; `stalled`; `slow_reconnect` | 27,425; 2,078; 120 | 38,171; 1,168; 0 |
| Longest reconnect | 16.8 s | 9.4 s |
| False mark-downs; false verdicts | 0; 477 | 0; 398 |
| The monitors' longest unavailability | 2.2 s | 2.3 s |

Nothing was lost, duplicated or reordered in 481 million messages. In each run, all 69,520 resets fall in the seconds of `mark_down_reset` and of the restart after the power loss.

## The phases of `fleet.toml`

The limits and the columns are those of the first table.

| Phase | Machines | Limit, s | Half, s | 90%, s | Last, s | User; kernel; steal; idle, % | The last sessions waited for |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- |
| Cold start | 200 | 0.4 | 4.8 | 5.0 | 5.1 | 13; 15; 2; 69 | No single host. At the lower rate it took 4.0 s |
| Load, no fault | 200 | | | | | 12; 34; 10; 43 | |
| 120 rebind | 93 | 0.04 | 1.6 | 2.5 | 4.9 | 12; 36; 7; 43 | Host 58 (59% steal), for 28 of 47 |
| 120 marked down and reset | 95 | 0.04 | 1.6 | 1.9 | 4.0 | 12; 35; 13; 40 | Hosts 194 and 137 (59 and 49%), for 16 of 48 |
| 120 paused for 30 s | 10 | 21 | Over 13.6 | Over 14.1 | 23.5 | 18; 40; 14; 23 | Their own backlog, at 1.9 times the usual packet rate |
| Power loss of 120 | 10 | 0.4 | 3.6 | 6.6 | 7.5 | 14; 32; 13; 40 | Hosts 72 and 69 (65 and 54%), for 3 of 5 |
| 240 cut off for 22 s | 20 | 13 | 9.4 | 16.3 | 17.7 | 16; 40; 7; 35 | Their backlog, and hosts 91 and 29 (48 and 51%), for 4 of 10 |

No machine waited for its disk. Half of the cut machines were faster than the estimated limit, because a backlog needs fewer packets than the estimate assumes, or because part of it was refused.

## What stands in the way

- **A few machines get a quarter to a third of their CPU time.** An outside count found 1,989 stalled pairs at the lower rate. Hosts 140 and 158, with 76 and 75% steal at the time, are in 1,809 of them,
  and four others, with 49 to 73%, in all but 8 of the rest. In `fleet.toml`, five hosts with 62 to 70% are in 1,162 of 1,165. The five slow reconnects that the report lists all lead to host 140.
- **Such a machine is past its packet rate,** with round trips of 0.3 to 1.1 s and up to 1,900 retransmissions a second. That is the open [bug 773](bug-773-overloaded-link-never-reconnects.md). A lower `peak` does not help, because `replication` alone fills it.
- **The median machine is over 40% idle,** and the daemons take 0.43 of a core there, against 1.3 for the tunnel. Less CPU time for a message would not move the tail.
- **The cold start is 69% idle,** so it waits for something other than CPU time. That was not measured.

The report shows the first two faults of the slower run as never recovered. The load generator looks for the end of a backlog for only 10 s, and 52 targets recorded none.
Those were up again within a second, and the rebind's sessions connected within 7 s.
