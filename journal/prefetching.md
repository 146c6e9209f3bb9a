# Prefetching a peer's state

## Problem

In `mesh`, seqlink used 16 us more CPU for each message than bare TCP. The user-space profile was flat: the largest
entries were the first touches of cold memory (`memmove` 3.7% of a daemon, `pthread_mutex_lock` 2.8%, the allocator 6%,
AES-GCM 3.6%). With 201 processes on 32 cores, a session's state is rarely in the cache or the TLB.

## Tried

Prefetching the link, the session and the AES key before the `recv` call, and the link and the key before a send. One run
each on an idle 32-core machine, CPU us for each message:

| `mesh` | Without | With |
| --- | ---: | ---: |
| 321,000 messages/s | 70.1 | 68.8 |
| 837,000 messages/s | 35.2 | 35.4 |

That is within the difference between runs, so it was not kept.

A `timerfd` in place of the timeout of `epoll_pwait2` was not built: cancelling that timer is 1.3% of the profile.
