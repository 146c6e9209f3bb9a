# The figures of release 0.5.0

fd753ea9 and 267fb7c alternated on 32 otherwise idle EPYC vCPUs, with seeds 8101 to 8103. docs/performance.md has the summary. Cells are 0.4.0, then 0.5.0.

| Measure | 8101 | 8102 | 8103 |
| --- | --- | --- | --- |
| `silent`, partition, ms | 5,503; 75.5 | 5,369; 73.4 | 1,337 refused; 132 |
| `silent`, pause, ms | 5,369; 73.4 | 5,369; 111 | 1,993 refused; 126 |
| `failover`, first restart, ms | 172; 53.5 | 176; 88.1 | 189; 35.7 |
| `failover`, second restart, ms | 411; 86 | 226; 71.3 | 403; 96.5 |
| `storm`, reset, ms | 13.1; 11.5 | 9.96; 14.4 | 8.39; 13.6 |
| `storm`, dropped connections, ms | 13.1; 9.44 | 5.24; 7.73 | 6.95; 7.6 |
| CPU µs for a message, `silent` | 64.1; 65.9 | 61.6; 65.0 | 58.9; 66.2 |
| The same, `failover` | 65.6; 66.2 | 65.3; 64.9 | 63.1; 65.0 |
| The same, `storm` | 64.5; 63.7 | 63.4; 63.1 | 63.6; 63.3 |
| Quiet p99, `silent`, ms | 3.34; 2.29 | 1.51; 1.87 | 1.41; 1.77 |
| Quiet p99, `failover`, ms | 1.80; 1.97 | 1.61; 1.77 | 1.41; 2.16 |

e0232e824aa0 ran `storm` with its own generator after each pair: worst seconds of 319, 327 and 277 ms for `replication`, and 720, 872 and 1,349 ms for `peak`, at 66 to 68 µs a message.

**The CPU guard holds in `storm` and `failover`, and not in `silent`.** Release 0.5.0 costs the same in `silent` as in `failover`, whereas 0.4.0 is cheaper there than in its other workloads.
A likely reason is that 0.4.0 stalls and then sends its backlog in batches. That was not isolated, so the guard counts as missed.

The cost of a reset in `storm` is worse than in 0.4.0 on two seeds ([storm.md](storm.md)). `recovery` and `storm-full` were not in this set.

An idle daemon took 0.287% of a core on 0.4.0, and 0.293% on 0.5.0. In `storm` without faults, a message took 1.44 times the CPU time of plain TCP (one run, target 1.2). A restarted zone had all its sessions after 4.3 to 5.0 s.
