# Recovery on a saturated link

**The start of the limit without an outage [was undone](bug-794-longer-path-throttles-a-busy-session.md).** The results for `overloaded-link.toml` below need it. The rules for a replay remain.

## Problem

On the [fleet](fleet.md), a machine whose link carried less than its load had round trips of 1.2 to 2.5 s, had not reconnected 55 s after a partition, and was marked down falsely.
Four known issues had the same root: bugs [772](bug-772-replay-behind-a-standing-queue.md), [773](bug-773-overloaded-link-never-reconnects.md),
[774](bug-774-round-trip-rises-during-a-replay.md) and [775](bug-775-very-long-replay.md).

`overloaded-link.toml` reproduces it on two cores. One host has 400 connections and can send 1,200 packets a second, where its load takes about 2,000. The fleet's slow
machines had 2,400 connections, and by estimate 10,000 packets a second. `ss` sampled the sockets every 4 s, and `tcpdump` classified the host's packets.

| Cause | Evidence |
| --- | --- |
| Nothing limited a connection without an outage. Each kept four packets in flight, which TCP never goes below | 3,700 unacknowledged packets on 866 sockets before any fault, and later a full queue of 3.3 s |
| The minimum rate of `ReplayLimiter` had no feedback, and its limit ended after 120 s | The simulator's expected failures |
| A connection made inside the queue took the queue for its path: the delay limit had twice its minimum round trip, and after a second reconnect six times more | By reading. `ss` showed minimums of 0.2 to 3.3 s. The simulator reports the true minimum, which hid this |
| The limiter split a window into records of 1,400 bytes, although the link's limit was one of packets | By reading |
| Once the queue exceeds the handshake's timeout, it stays full without any message | At 800 packets a second: 5 s of queue for 60 s, while the mean socket held 150 bytes |

**The limit.** With one packet of data and one of TCP's acknowledgements in each round trip, N connections on R packets a second have a round trip of 2N/R: 0.67 s here.
The result is 0.45 to 0.68 s, because some sessions are idle.

## Decision

One limiter serves replays and congestion. [Sessions](../docs/internals/sessions.md#replay) has its rules.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What starts it? | TCP's mean round trip and three deviations, read at a tick after three fragments | The mean alone, after eight fragments: it needs eight samples, and the queue reached 3.7 s first. That version collapsed like 0.5.0, at 800 packets a second. A sample in the write path: a system call for most messages of a sparse session |
| What saves packets? | All frames wait for the last write's acknowledgement | Nagle's algorithm (not built): unsent bytes would count as in flight, a burst of two sends would take two round trips, and the simulator could not run it |
| Which round trip, while congested? | The limiter times its own write | TCP's mean: with one sample in each round trip, it lags by 8 s |
| The minimum rate | None from a queueing delay of 600 ms | None while congested: a path that was 500 ms longer had 3.8 to 6.7 MB queued after 15 s, against a limit of 1.1 |
| The base round trip | The minimum over the peer's connections | That of the last connection |

### Telling a standing delay from the link's own queue

One connection cannot see the difference, except by sending more and watching the delay. If each takes the others' queue for its path, the queue grows without end.
The figures are the simulator's longest queue in `ReplayTest` with both directions limited, whose limit is 1.5 s.

| Option | Result |
| --- | --- |
| Let the minimum round trip expire, as first proposed (not built) | Each expiry adds the allowed 400 ms to a shared queue |
| A standing delay adds to the delay limit, once | Real processes reconnected in 8.2 s at a round trip of 0.8 to 1.2 s. Sessions that had adopted a short delay then stalled for up to 20 s |
| It adds at most 600 ms, unless the delay is far above that | **A regression:** a path that became 0.9 to 1.3 s longer without an outage carried a fraction of its 75 kB/s |
| Above that, the window doubles while the delay is constant | 2.2 s: all connections doubled together |
| At most 400 ms, and slower growth above it | 1.7 to 1.9 s. Every saturated replay first rose to 0.8 s |
| No addition. The window grows while the delay stays within 100 ms of the standing one, by 200 ms of data and more with time | 1.5 s |
| The same from 100 ms, and more only while the delay hardly varies (chosen) | 1.2 s. Real processes reconnect in 3.1 s |

One version starved a path of 1.5 s for good: frames that passed after their hold time kept bytes in flight, so the messages' turn never came. A test of seven path lengths found it.

The simulator's TCP now counts the reverse queue in its round trip, as Linux does. Without that, one side of a link that was full in both directions saw no delay.

## Results

One run each, on two cores of a busy machine. **The fix is partial: with real processes, one of three seeds meets the 10 s.** The last two rows include other changes of that hour.

| `overloaded-link.toml` | Longest reconnect, s | `slow_reconnect` | `undrained` | False mark-downs | Round trip, s |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 (d116c132), seed 1 | 64, and never recovered | 301 | 4,799 | 1 | 3.3, the whole queue |
| Seed 1 | 3.1 | 0 | 0 | 0 | 0.45 to 0.68 |
| Seed 1, four slow hosts of 1,500 packets a second, three hosts cut off | 15.7 | 6 | 0 | 0 | 0.3 to 1.0 |
| Seed 1, 800 packets a second, two hosts cut off for 20 s. 0.5.0 had 78 s, 392 and one false mark-down | 77, and never recovered | 394 | 19,103 | 0 | 5.0, the whole queue |
| Seed 2, twice | 53; 49 | 16; 28 | 0 | 0 | Up to 2.7 |
| Seed 3, MTU 9,000 | 47, and never recovered | 127 | 7,287 | 0 | 3.3, the whole queue |

The audit's `replay_deep`, `replay_pause` and `replay_shallow` pass, with the backlog gone after 17.4, 18.2 and 28.2 s ([before](replay-pacing.md#results): 18.9, 18.8 and 28.4 s).
`replay_isolation` failed once, beside those three on two cores: the fast peer's replay ran at about its minimum rate, with deliveries 100 ms apart. The cause is not known.
It passed three more runs, two of them beside busy loops, with the same drain as 0.5.0.

**The cost** is two system calls at a tick of a session that has written three fragments since the last sample, which was not timed. On a congested path, a message waits for up to one more round trip.
Bugs 772, 774 and 775 were measured only in simulated time.

## The resets outside a fault

The fleet's 32,637 operations "reset outside a fault" were probably no resets during the run. The load generator counts an operation as reset when the final close of its session
returns it, and files it under the second in which it was scheduled. The reproduction of 0.5.0's collapse had 9,756 such operations, 4,370 of them in quiet seconds, and no session reset at all.
The fleet's run had 129,333 `undrained`. Its reasons were not kept, so this is not proven for that run.

## What remains

**Bug [781](bug-781-link-full-of-dials.md): dials and probes are not limited.** Once the round trip exceeds about 1.2 s, it keeps rising although the sessions send less.
In those runs, 190 to 320 of the slow host's 1,000 sockets (both ends) were address probes. At 800 packets a second, that host sent 470 SYN-ACKs a second before any fault.
A probe that times out makes its daemon probe every peer in each status interval, and Linux repeats a SYN each second.

**The probes are the cause on seed 2.** In one run with the probes of observed peers removed (the condition in `AddressChecker::schedule_probes`), the round trip stayed at 0.35 to 0.65 s, the longest reconnect took 2.2 s
instead of 49 to 53, and 687 operations were refused instead of 7,400. That is no fix, because those probes find unreachable addresses. The next step is to probe a peer rarely while its session is heard and
its path is congested, and to count no timeout there as a failure. [A first attempt](bug-781-link-full-of-dials.md) was not enough.

Tried without a gain: no replacement dial beside a congested connection. The SYN-ACKs stayed, and the link collapsed as before.

**This change throttled sessions on a path that has become longer.** See bugs [782](bug-782-second-rise-of-the-round-trip.md), [794](bug-794-longer-path-throttles-a-busy-session.md)
and [799](bug-799-longer-path-delays-large-requests.md).
