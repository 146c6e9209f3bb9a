# Cache misses at 200 peers

## Problem

In `mesh`, seqlink used 16 us more CPU for each message than bare TCP. The user-space profile was flat: the largest
entries were the first touches of cold memory (`memmove` 3.7% of a daemon, `pthread_mutex_lock` 2.8%, the allocator 6%,
AES-GCM 3.6%). With 201 processes on 32 cores, a session's state is rarely in the cache or the TLB.

## Prefetching

Prefetching the link, the session and the AES key before the `recv` call, and the link and the key before a send. One run
each on an idle 32-core machine, CPU us for each message:

| `mesh` | Without | With |
| --- | ---: | ---: |
| 321,000 messages/s | 70.1 | 68.8 |
| 837,000 messages/s | 35.2 | 35.4 |

That is within the difference between runs, so it was not kept.

## Reusing payload blocks

Each thread keeps its last freed payload block of each size range. Alternating runs of `mesh`, CPU us for each message, on
a virtual machine whose host was intermittently overloaded (the last three of ten runs are omitted, because their p99 rose
tenfold):

| Neither | Reuse | Reuse and prefetching |
| ---: | ---: | ---: |
| 65.2, 64.2 | 61.0, 63.4 | 65.3, 62.8, 63.5 |

Reuse was kept: the gain of 1 to 3 us is near the noise, but it removes the last allocation of the library's receive path.
It holds at most 256 KiB for each thread, and hides a use of a freed payload from AddressSanitizer until the block is replaced.

## A timer instead of a timeout

A `timerfd` stays armed across waits, where the timeout of `epoll_pwait2` is started and cancelled in each. The expected gain of 1.3% did not
appear: 74.4 against 73.7 us for each message at 321,000/s, and 38.6 against 38.3 at 739,000/s. It was kept because it needs no `epoll_pwait2`, and
a signal cannot restart it.

Prefetching was tried again with polling, for the link and its connection: 32.1 against 32.2 us at 900,000/s.

## Release 0.3.0: counting misses

Separate runs differ by 5%, which hid every change above. These were measured in one cluster instead: 240 daemons with 100 peers each and
120 writes/s, on 16 cores of a busy family 26 machine, where daemon i runs version i mod n. The standard error of a difference is 0.4 to 0.7%.
Each version needs a file of its own or all must share one: a copy of the same binary that fewer processes map costs 1.8% more.

The profile of `storm` without faults is flat by function, but not by instruction. About 60 single loads take 0.1 to 0.4 us for each message. Each
is the first access to a page after a wake-up, and needs a nested page walk. So the cost follows the pages that a message touches, most of which
hold data. Each row adds one change to those above it, and gives the difference to the previous row in two runs.

| Change | CPU | Kept |
| --- | --- | --- |
| No call to `CRYPTO_memcmp`, `pthread_getspecific`, an empty `std::list::swap` or `operator delete(nullptr)`: each was the only use of its page | -1.1, -0.9% | Yes |
| A delivery's state reuses the previous one's block, so a replica calls no `malloc` | -0.7, -1.6% | Yes |
| Deadlines in an array, not a tree, and not computed while a transmit is queued | -0.7, -0.2% | Yes; it also replaced the loop's list of links |
| A queue's only element is stored inline | -0.6, +0.1% | Yes; it also saves two allocations for most sessions |
| The AES keys, the connection and its poller entry in one allocation | -1.7, -1.4% | Yes |
| An inline futex mutex, in place of the C library's adaptive one | -0.7, -2.1% | Yes |
| Prefetching the link, the session and the keys | -2.3, -1.9% | Yes |
| All of these, as committed, against the code before them | -6.5, -6.4% | |
| Prefetching the memory budgets | +0.6, -0.4, 0.0% | No; that build also dropped the early tick of a busy link, which stays deleted |
| `[[gnu::cold]]` on the functions that create errors | -0.9, -0.2, +0.2% | No |
| `[[gnu::hot]]` on 110 functions, which packs them into 61 KB | -0.4% before the others; -1.0, -1.5, -1.9% after | No: mold needs a linker option for it, and nothing would keep the list current |
| A unity build of `session/` and `messenger/` | +0.1, -0.9% | No |
| Profile-guided optimization of the library alone | -3.7, -4.4% | No: it needs a training run in every user's build |
| The whole heap in huge pages, the application's too | -3.7% | No: it is the host program's heap |
| Without the reuse of payload blocks | +0.7, +0.7% | The reuse stays |
| Without prefetching in a pass over all links | 0% under load, +3.0% idle | The prefetching stays |

Two wrong guesses. Code layout looked like the cause, because equal addresses and profile-guided optimization had each saved 9%, but packing the
code saves about 1%. And prefetching should have overlapped a dozen misses into three. It saves a third of that, and the remaining stalls are on the prefetch
instructions themselves, so page walks seem to overlap little on this virtual machine. GCC 12 also removes each call to a function that only prefetches, which
silently disabled a part of the first attempt.

### Roofline

Microseconds for each message in `storm` without faults, before these changes, from one profile of each transport on the idle machine:

| | Bare TCP | seqlink |
| --- | ---: | ---: |
| Kernel | 32.0 | 31.9 |
| The program, with the load generator | 7.5 | 17.7 |
| The C and C++ libraries | 5.8 | 8.6 |
| AES-GCM | | 2.0 |
| The rest | 1.4 | 1.6 |

A ratio of 1.1 leaves 4.7 us for everything that bare TCP does not do. Encryption takes 2.0, and the load daemon's lookup of a session's peer 0.8. The remaining
1.9 us are about eight cold pages, for acks, credit, two budgets, timers and the monitors. After these changes, no line of the library has more
than 0.5% of a daemon's time. What is left of the gap needs fewer wake-ups, which only added latency buys ([wakeup-limiting.md](wakeup-limiting.md)).

### Against 0.2.0

An idle 32-vCPU machine, alternating runs with three seeds, steal time at most 0.1%. 0.2.0 has the current harness. p99 is in ms, and pairs are `replication`/`peak`.

| | 0.2.0 | 0.3.0 | Bare TCP |
| --- | --- | --- | --- |
| `storm` without faults: CPU, us | 64.2, 59.4, 63.7 | 61.1, 60.9, 63.1 | 41.9, 41.7, 39.7 |
| p99 | 1.21/1.57, 1.03/1.28, 1.18/1.54 | 1.11/1.34, 1.08/1.31, 1.18/1.48 | 0.71/1.77, 0.71/1.54, 0.67/1.08 |
| `mesh --rate-scale 2.4`: CPU, us | 37.8, 38.0, 38.5 | 37.1, 37.8, 35.9 | 37.0, 37.2, 37.5 |
| p99 | 5.11, 4.46, 4.46 | 5.77, 5.64, 5.50 | 2.49, 2.49, 2.23 |
| `peak` with 4 sender threads: cores | | 1.49, 1.51, 1.44 | |
| p99 at 4 times the rate | | 1.48, 1.51, 1.41 | |

`storm` is within the range of 0.2.0 again. The p99 of `mesh` at that rate is still a quarter higher than that of 0.2.0, and the cause was not found.
