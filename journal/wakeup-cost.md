# The cost of a wake-up among 2,400 daemons

## Problem

`storm-full` takes 106 us of CPU time for a message, and the target is a fifth less. It has 370,000 context switches a second for 300,000 messages, so nearly
every message wakes a process whose caches and TLB are cold. This entry covers the path of the message. Keepalives, ticks and statuses have their own entries.

## Method

The runs used 5 cores of a busy EPYC (family 26) under KVM, with Linux 7.3 and no hardware counters. They had 340 to 375 daemons with 200 peers, which is the packing of `storm-full`.

- **Code** was compared [in one cluster](message-cost.md#method), with 15 to 30 writes a second for each daemon, no skew and no `peak` stream. The figure is the loops' CPU time,
  and the standard error of a difference is 0.3 to 0.6%. A saturated cluster understates a gain, because a cheaper daemon then wakes more often.
- **Scheduling** changes what other daemons pay. So all daemons switched between the variants together, in random order, about once a second. That standard error is 1 to 2%.

## What a message does

Before the changes, with one `peak` source and 44,000 messages a second. The counts are from tracepoints, and include the periodic work. Bare TCP was not counted: it needs one
`send`, one `recv` and at most one `epoll_wait`.

| For each message | Count |
| --- | ---: |
| System calls | 6.0 |
| `recv`; `send`; `epoll_wait` | 1.7; 1.4; 1.3 |
| `timerfd_settime` | 0.67 |
| Reads of `schedstat` | 0.07 |
| Wake-ups; context switches, also to and from idle | 1.2; 1.75 |
| Timer interrupts; inter-processor interrupts | 0.30; 0.41 |
| Writes of an MSR, each of which exits the virtual machine | 0.76 |

A round has one `epoll_wait`, and one `recv` for each ready socket. The further reads and sends belong to ticks. A `timerfd_settime` takes about 2 us, and one in 15 reprograms the clock device.

Single-stepping one round that received a request and sent its reply showed 26,000 instructions, 14 clock reads, **95 pages of code and 73 of data**. The stepping made some timers due, so
these are upper bounds. The first clock read alone passes through seven pages in libstdc++, the C library, the loader and the vDSO, and each miss waits for the previous one.

A loop's time at 18 writes a second is 48% user space, 26% `send`, 11% `epoll_wait`, 4% `recv`, 2% `timerfd_settime` and 0.5% `schedstat`. The load generator has a fifth of the user time.

## Options

| Change | CPU time | Kept |
| --- | --- | --- |
| No scan of the probe timers after waits that the loop itself started | -2.1%, and 6% fewer wake-ups | Yes |
| Prefetching 11 pages of the system libraries at a wake-up | -1.3% | Yes |
| Both | -4.2% | Yes |
| Prefetching the cipher's code; no call of `__popcountdi2` | Not measured alone. That call had 0.2% of the samples | Yes |
| `epoll_wait` as an inline system call | -0.8%, and +0.1% when saturated | No: programs that interpose it, such as the data path's benchmark, would lose their hook |
| Also prefetching every eighth page of the hot code | -0.1, -0.4% | No |
| The program's code in huge pages of the page cache | +1.0%, from a file of its own | No |
| Three more hot addresses, an earlier prefetch of the registration, and one page less in a tick | +0.1% | No: the stalls moved |
| A fresh list of hot functions, from a profile without a `peak` stream | +0.3% | No |
| The same from a profile with one, after the release's other changes; with three times the threshold | -1.2, -1.1%; -0.5, -0.9% | The first |
| Links, sessions, connections and shards in an arena | +0.2% | No |
| That arena in a huge page | -1.3% | No |
| With the small containers and payload blocks; and the receive buffer | -1.7%; -2.0% | No, see below |
| The whole heap in huge pages; and the stacks | -3.5%; -3.9% | No: it is the host program's heap |

The probe timers were scanned 20 ms after any interval with a request, in case another thread had started a timer meanwhile. The loop knows of its own timers before it sleeps, so now only
other threads' timers cause that scan. The cost is that the first timer of another thread, after traffic of the loop alone, waits for the next poll or tick, as it already did after a quiet period.

The arena needs 0.75 MB more in each daemon, an allocator in 16 files, its own rules for `fork` and the sanitizers, and a synchronous `MADV_COLLAPSE`. That was judged too much for 2% in a release of fixes.
Profile-guided optimization was not tried again. It [gains 1.8%](message-cost.md#compiler-and-linker) beyond the section of hot functions, and each edit outdates a stored profile.

## Scheduling and the wake-up limiter

Each figure is one run, against the defaults in the same run. The last column is the share of its time that the busiest loop waited for a CPU.

| Variant | The loops' CPU time | That wait, with the defaults and with the variant |
| --- | --- | --- |
| `SCHED_BATCH` | -2.8, -2.3, -0.8% | 0.36 and 0.27; 0.29 and 0.30 |
| A scheduler slice of 10 ms; of 100 ms | -1.9%; -2.2% | |
| No limiter | +2.8% | 0.36 and 0.46 |
| At most 12 ms between polls, not 6 | +1.1% | 0.36 and 0.35 |
| At most 24 events for each poll, not 6 | -2.0, 0.0% | 0.29 and 0.30; 0.60 and 0.57 |
| Both | -4.8, +3.1% | 0.36 and 0.24; 0.29 and 0.32 |
| An interval of at least twice the loop's wait | 0.0% | 0.60 and 0.51 |

`storm-full` itself, without faults, ran once on 32 idle cores, after the changes to idle sessions and sends. It had nine rounds, and the standard error is under 0.5%.

| Variant | Cores in loops | Context switches a second | The two busiest loops: running; waiting for a CPU |
| --- | ---: | ---: | --- |
| The defaults | 21.9 | 372,000 | 0.72; 0.23 |
| `SCHED_BATCH` | 21.2 | 352,000 | 0.75; 0.15 |
| At most 24 events for each poll | 21.6 | 379,000 | 0.66; 0.20 |
| An interval of at least twice the loop's wait | 21.7 | 376,000 | 0.69; 0.22 |
| That, with `SCHED_BATCH` | 21.0 | 351,000 | 0.69; 0.12 |

`SCHED_BATCH` saves 3%, which is far less than the [12% of an earlier measurement](wakeup-limiting.md#scheduling-policies). No safe form of it was found. `SCHED_RESET_ON_FORK` does not reset it, and
setting it around each sleep costs more than it saves. It stays off. Longer intervals of the limiter save about 1%, and their latency was not measured, so the limiter is unchanged.

The limiter cannot help a typical daemon of `storm-full`, whose events are 13 ms apart. Run queues batch for it instead: at 30 writes a second on saturated cores, a daemon woke 3.3 times for each write, and at 18 with idle time, 6.8 times.

## What stands in the way

These changes save about 5%, and not a fifth. With the changes to idle sessions, a daemon with 17 writes a second wakes 75 times a second, for 85 messages and tasks. So few wake-ups are left to remove, and each takes about 90 us.
Half of that is the kernel's. The library and what it calls have 40%, in about a hundred cache and TLB misses, and no instruction beside the return from `epoll_wait` has more than 0.5% of the samples.

The wrong guess was that huge pages would remove the page walks. Code in huge pages gained nothing, and the whole heap under 4%. Probably the host maps the guest with small pages, so that the TLB still holds 4 KiB entries. That was not verified.
