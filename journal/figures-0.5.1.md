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
