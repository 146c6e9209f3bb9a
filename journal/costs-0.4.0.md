# What the fixes of 0.4.0 cost

85e7132 (0.3.0) and 5b135ca alternated on an otherwise idle guest with 32 AMD EPYC vCPUs. Each run was `seqlink bench` with `storm.toml` and
`storm-overlap.toml`, both with seed 9400, then `monitor_benchmark --system seqlink --scenario throughput --runs 1`. Later commits are not measured.

| Measure | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Time that the vCPUs waited for the host, s | 744 | 44 | 46 | 40 | 40 | 7 |
| `storm`, worst second's p99, ms | 2,819 | 115 | 23.6 | 14.4 | 24.6 | 6.7 |
| `storm`, `replication` in quiet seconds, p99, ms | 856 | 3.6 | 2.5 | 2.9 | 1.9 | 1.6 |
| `storm`, `peak` in quiet seconds, p99, ms | 2,684 | 24 | 3.5 | 4.5 | 2.9 | 2.9 |
| `storm-overlap`, longest healthy wait, s | refusals | 4.0 | 31.5 | 12.7 | refusals | 1.4 |
| `storm-overlap`, violations | 274 `stalled` | 0 | 2 `stalled` | 31,193 `slow_operation` | 4 `stalled` | 0 |
| Writes/s, 1 in flight | 705 | 665 | 570 | 600 | 659 | 745 |
| Writes/s, 256 in flight | 43,850 | 41,867 | 45,425 | 40,931 | 45,624 | 46,134 |
| Reads/s, 1 in flight | 2,576 | 2,694 | 2,873 | 2,593 | 2,604 | 2,616 |
| Reads/s, 256 in flight | 129,559 | 114,604 | 141,184 | 90,534 | 145,741 | 121,776 |

- 0.3.0 has no check `slow_operation`. In its runs with refusals, the other stream's healthy writes waited 37 s and 30 s.
- Pipelined reads are slower in every pair, by 19% in the median. Which fix costs that was not isolated.
- The host's load decides single cells of the storms. `peak` with sender threads, `recovery` and `mesh` were not measured.

## The monitors again, with unique indexes

85e7132 and ac9c10c alternated on the same kind of guest, whose vCPUs waited under 0.1 s in each run. The command had `--duration 3`.

| Measure | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Writes/s, 1 in flight | 772 | 734 | 744 | 710 | 727 | 700 |
| Writes/s, 256 in flight | 48,617 | 49,218 | 49,508 | 49,363 | 51,205 | 47,504 |
| Reads/s, 1 in flight | 2,878 | 3,119 | 3,034 | 2,929 | 3,065 | 2,698 |
| Reads/s, 256 in flight | 149,211 | 128,906 | 155,028 | 131,348 | 138,669 | 118,239 |

Single writes are 5% slower in the median, and pipelined reads 14%, both in every pair. The storms and the time of a failover were not measured again.

## With verification of the disks

85e7132 and e790951 alternated on the same kind of guest, with `storm.toml` and seed 9401, then the monitors' benchmark with `--duration 3`. No storm had a violation or a refusal.

| Measure | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Time that the vCPUs waited for the host, s | 179 | 157 | 131 | 116 | 5 | 6 |
| `storm`, `replication`, worst second's p99, ms | 29 | 21 | 58 | 21 | 4.9 | 8.7 |
| `storm`, CPU time for each message, µs | 54 | 57 | 63 | 62 | 66 | 64 |
| Writes/s, 1 in flight | 638 | 567 | 552 | 520 | 752 | 666 |
| Writes/s, 256 in flight | 40,879 | 38,830 | 43,871 | 38,704 | 51,922 | 46,809 |
| Reads/s, 256 in flight | 126,788 | 106,868 | 116,523 | 100,685 | 177,109 | 119,985 |

In the median pair, single writes are 11% slower, pipelined writes 10% and pipelined reads 16%. All three are slower in every pair, and pipelined reads by 32% in the quietest one. No fix's share was isolated.

## The last fixes

85e7132 and 3909e15 alternated in the same way, with seed 9402. No storm had a violation or a refusal.

| Measure | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 | 0.3.0 | 0.4.0 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Time that the vCPUs waited for the host, s | 1 | 9 | 14 | 3 | 9 | 51 |
| `storm`, `replication`, worst second's p99, ms | 4.9 | 7.3 | 4.5 | 7.3 | 4.5 | 12.6 |
| `storm`, `peak`, worst second's p99, ms | 5.6 | 11.8 | 7.5 | 8.9 | 12.8 | 25.7 |
| `storm`, CPU time for each message, µs | 63 | 66 | 64 | 66 | 66 | 67 |
| Writes/s, 1 in flight | 816 | 702 | 813 | 707 | 735 | 680 |
| Writes/s, 256 in flight | 52,962 | 48,338 | 50,657 | 48,413 | 48,866 | 45,027 |
| Reads/s, 256 in flight | 165,781 | 125,693 | 149,829 | 128,825 | 137,400 | 132,001 |

Every measure is worse in every pair. By the medians, single writes are 14% slower, pipelined writes 5% and pipelined reads 14%, and the storm's worst p99 is 1.6 times as long.
