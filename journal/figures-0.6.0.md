# Figures on the way to 0.6.0

Times are the surviving writes' p99 in the worst second, in ms, for `replication`/`peak`. Semicolons separate the faults. Every message was checked.

## Alternating runs

Commit 371b6a86 against 3c081f79, each with its own `seqlink bench`, on 32 idle cores. 0.5.1 fails over on verdicts, and the new commit hedges. No run had a violation.

| Workload | Seed | 0.5.1 | 371b6a86 | Slowest write: 0.5.1; now | Daemons' cores: 0.5.1; now |
| --- | --- | --- | --- | --- | --- |
| `silent` | 401 | 80/38; 59/64 | 47/352; 39/268 | 262; 389 | 22.7; 25.2 |
| | 402 | 75/52; 58/111 | 46/206; 39/428 | 275; 455 | 23.1; 25.2 |
| | 403 | 71/55; 51/132 | 42/176; 47/570 | 351; 644 | 23.0; 25.0 |
| `failover` | 401 | 18/40; 19/30 | 43/155; 42/256 | 86; 297 | 23.0; 25.0 |
| | 402 | 17/25; 20/35 | 41/111; 42/264 | 86; 290 | 22.6; 24.9 |
| | 403 | 18/23; 21/49 | 48/122; 45/231 | 78; 241 | 20.8; 23.8 |
| `repeated-faults` | 401 | 57; 973; 956; 839 | 9; 25; 66; 71 | 1,069; 127 | 15.6; 17.1 |
| | 402 | 66; 956; 973; 940 | 13; 43; 71; 67 | 1,067; 126 | 14.8; 17.5 |
| | 403 | 61; 872; 621; 721 | 10; 25; 41; 56 | 955; 90 | 14.5; 17.0 |
| `hung-workers` | 401 | 3,892; 4,094 | 36; 23 | 2 refused; 65 | 15.2; 16.3 |
| | 402 | 3,892; 4,228 | 19; 13 | 5,040; 47 | 14.2; 16.3 |
| | 403 | 3,892; 4,228 | 20; 2.5 | 26 refused; 49 | 14.3; 16.3 |

In every run of the new commit, the worst second of `silent` and `failover` is the one in which the fault ends. [The time table](time-table-0.6.0-call-groups.md) shows why. It refused no surviving write, and hedged at most 0.2% of the calls in quiet seconds.

## Single runs

The same commit with seed 401, on another machine with 32 idle cores, and without 0.5.1 beside it.

| Workload | p99 | Other results |
| --- | --- | --- |
| `power-loss-leader` | 63/277; 214/705 | Both in the second of the restart |
| `zone-link` | 243/570 | In the second in which the cut ends. [Seed 102 collapses](bug-990-backlog-of-call-groups-drains-slowly.md) |
| `zone-loss` | 537/refused | **Fails:** 96,111 writes over 5 s, and 5,396 refused |
| `storm-full`, with `limit_wakeups` | 86/268; 461/refused; 2,215/refused | **Fails:** 7,031 writes over 5 s, 101,213 over 1 s, and 216,712 refused. One false flag. The restart recovers in 9.5 s, and the cold start takes 37 s |

`storm-full` was not run without `limit_wakeups` at full size.

## Checks

- An upgrade from 0.5.1 under `workloads/upgrade.toml` passed with 1.3 million checked messages. So did the monitors' upgrade tests.
- The 14 reproducers of bugs 907, 908, 910, 912, 913 and 915 to 922 pass.
- A commit had deleted the readers of the history formats 1 and 2, as if they served running programs. They are restored, with their fixtures.
- Not run: `make audit` as a whole, `make power-loss`, the lock-cycle soak, and the suite on two cores.
