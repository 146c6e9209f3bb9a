# The baseline

The tag `baseline` is commit `e0232e824aa0` ("Limit what new work may borrow for a silent peer"). It is the first on which
`pause-overload` reached backpressure. Its linters and sanitizers had not yet been run in full.

## Its figures

`seqlink bench FILE --monitors 0` on a 32-vCPU AMD EPYC guest that ran nothing else, one run each. No run had a violation, and
every fault hit its targets.

| Workload | Messages/s | CPU us a message | p99, ms | Largest daemon, MiB | Other |
| --- | ---: | ---: | ---: | ---: | --- |
| `mesh` | 322,000 | 74.3 | 1.44 | 17.1 | |
| `peak` | 80,000 | 54.8 | 2.49 | 16.1 | The hot daemon uses 0.95 cores |
| `storm` | 335,000 | 70.4 | 7.2; peak stream 2,416 | 15.9 | Worst second 210 and 2,466 ms. Recovery 430, 628 and 587 ms |
| `lock-cycle` | 198,000 | 52.0 | 231 | 21.1 | A second run replaced 14,869 connections while handlers were blocked |
| `pause-overload` | 177,000 | 95.3 | 11.8 (healthy) | 121 | 85 sends refused with `would_block` |
| `recovery` | 163,000 | 110.9 | 3.47 | 50.5 | |

## Against commit `24e09536e599`

That commit has the last change to the product. The two ran alternately, with 5 monitors. In the baseline's first and third
runs and the later commit's first, the guest's CPUs waited 85 to 186 s in total for the host; in the others, under 10 s.

| Measure | Baseline | `24e09536e599` |
| --- | --- | --- |
| `storm`, worst-second p99, ms | 4,881, 1,510, 9,025 | 80, 46, 44 |
| Recovery from `mark_down`, ms | 494, 467, 663 | 483, 420, 443 |
| Recovery from `mark_down_reset`, ms | 850, 699, 1,035 | 491, 476, 432 |
| Recovery from `drop_connections`, ms | 690, 581, 830 | 441, 337, 374 |
| `mesh`, CPU us a message | 73.1, 75.4, 74.8 | 58.8, 65.9, 64.0 |
| `mesh`, p99, ms | 3.9, 1.5, 1.6 | 6.4, 3.8, 1.6 |
| `peak`, cores | 0.97, 0.94, 0.97 | 0.96, 0.85, 0.87 |
| `peak`, p99, ms | 5.5, 2.8, 22 | 2.6, 0.9, 1.1 |

Part of the `storm` gain is the harness's: the generator now starts up to 512 overdue operations in a task instead of 32, for
every transport, which lets a late daemon put more messages in a packet. Its share was not measured by itself.

Two figures are worse: the p99 of `mesh` ([wakeup-limiting.md](wakeup-limiting.md)), and the replication p99 of `recovery`,
from 3.5 to 4.8 ms ([storm.md](storm.md)).
