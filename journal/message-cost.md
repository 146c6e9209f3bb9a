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
