# The CPU time of a message at ordinary load

## Problem

With fast failover, admission and shards, `silent` took 66.7 to 67.5 us for each message, against 61.2 to 63.4 for release 0.4.0. The limit is 3% more.

## Method

Separate runs differ by more than most changes gain. So the versions ran in one cluster of 210 daemons with 200 peers on 16 busy cores (Intel, model 207).
Daemon i ran version i mod n, with the `replication` stream of `storm` and no skew between daemons. The figure is each daemon's CPU time, corrected for its number of
messages by regression. The standard error of a difference is 0.15%, and two runs agree within 0.3%. The machine has no hardware counters.

## Cause

The excess was 6.4%. The kernel's time, the wake-ups (540 a second) and the packets were those of 0.4.0, so probes and their timers were a wrong guess. All of it was in the library's own code,
spread over about 60 functions. A message ran through 620 cache lines on 110 pages of code, and the first instructions of functions alone had 6.8% of the samples. Each wake-up
starts with a cold TLB, and splitting `Peer` and the loop into more files had spread the path over more pages.

## Compiler and linker

Each row changes only the libraries, and not the load generator.

| Change | CPU | Kept |
| --- | --- | --- |
| The 240 functions that have samples, in one section | -3.0% | Yes |
| `-fno-jump-tables` | -0.3% | Yes |
| `-O3` | 0.0%; +0.4% with that section | No |
| Link-time optimization into one ordinary object | +0.2%; +0.3% with that section, `-O3` and higher inlining limits | No. GCC 12 also crashes on it, except with one partition |
| `-Os` | +10.8% | No |
| `[[gnu::cold]]` on assertions, errors and logging | -0.1% | No |
| `-fno-plt`, no SLP vectorization and no alignment of jumps | 0.0% | No |
| Profile-guided optimization | -4.3%; -4.8% with that section | No: every build would need a training run and a second compilation, and a stored profile is outdated by each edit |

[Release 0.3.0](cache-misses.md) had tried `[[gnu::hot]]`, and dropped it because it needs a linker option and nothing keeps it current. A section with a name of its own needs no option, and
`scripts/list_hot_functions.py` writes the list from a profile. An outdated list costs only this gain.

## Data and periodic work

| Change | CPU | Kept |
| --- | --- | --- |
| A loop that wakes prefetches the 21 addresses that its last messages used | -0.4 to -0.8% in three runs with 19 of them; -0.2% for the last two | Yes |
| The [shorter status pass](idle-cost.md#the-status-pass-and-tcps-counters) | Not distinguishable under load | Yes, for idle daemons |
| Prefetching into L2 only | +0.1% | No |
| No tick before a lazy ack is due, if one packet is unconfirmed | +0.1% | No. There are 27 empty reads a second, but the condition is more code for each message |
| No scan of the probe timers while none runs, at 85 writes a second | -0.4% | No. The scan also finds the timers that other threads start |
| Only the functions of a message in the section, 124 KB instead of 203 | -0.1% | No |
| `-freorder-blocks-algorithm=simple` | +0.8% | No |
| Unrolled `memset`, TLS descriptors and hidden inline functions | 0.0% | No |
| The whole heap in huge pages, the application's too | -2.4% | No: it is the host program's heap |

Not built: a lazy ack wakes its receiver about 16 times a second, an estimated 2%. To leave it unread like an `IDLE`, every urgent record would need padding, and the peers would have to negotiate that.
[A later design](sparse-sessions.md#the-silent-lazy-ack) needs no padding.

## Result

In the mixed cluster, the excess over 0.4.0 went from 6.4% to 2.6%. Other changes of the data path in the same period had no net effect at this load.

That cluster has no faults and no `peak` stream, and its old daemons answer the probes of the new ones. Whole runs of `silent` at half its size (210 daemons, one peak source, 16 busy cores) were worse:

| Seed | 0.4.0: us for each message, messages/s, quiet p99 of `replication` and `peak` in ms | Now |
| --- | --- | --- |
| 7721 | 40.6; 184,250; 0.79 and 3.4 | 41.8; 181,030; 1.25 and 3.2 |
| 7722 | 39.2; 184,146; 0.95 and 3.7 | 42.4; 180,745; 1.18 and 1.2 |

That is 3.0 and 8.3% more, on a machine whose other load changed between the runs. So **these runs do not show that the limit of 3% is kept**. 0.4.0 sends 2% more messages there, and its cheapest seconds are
those in which a fault's backlog drains in batches. On 32 AMD cores, before the prefetching, `silent` took 64.3 to 65.7 us with heavy steal time, and 0.4.0 was not run beside it.

## The limit

`storm` without faults on 32 AMD cores, before these changes, in us for each message. One profile each; that of 0.4.0 had steal time.

| | Bare TCP | 0.4.0 | Before these changes |
| --- | ---: | ---: | ---: |
| Kernel | 35.6 | 38.7 | 38.1 |
| The program, with the load generator | 6.3 | 17.7 | 18.5 |
| The C and C++ libraries, and the clock | 4.2 | 5.5 | 4.7 |
| AES-GCM | | 3.7 | 3.7 |
| In the report, with the rest | 49.0 | 68.9 | 68.3 |

The target of 1.2 times TCP is **missed**: these changes take the ratio of 1.39 to an estimated 1.34. The target leaves 9.8 us above TCP. Encryption and the additional kernel time take 6.2, which leaves 3.6 for a library
that needs about 10. No instruction of it has more than 0.4% of a daemon's time. Profile-guided optimization would save about 3 us. The rest needs fewer wake-ups or preemptions, which cost
[latency, or a scheduling policy that the application's threads inherit](wakeup-limiting.md).
