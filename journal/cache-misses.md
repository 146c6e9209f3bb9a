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
