# Where the time goes with call groups

400 daemons on one machine with 32 cores, which ran nothing else. Each figure is one run at commit b325397f with seed 301, beside 0.5.1 with the same faults and checker.
[The alternating runs](figures-0.6.0.md) have the current figures.

## The phases of a fault

The p99 of `peak` in each second, in ms, for the first fault of each workload, shortened to 7 s.

| Workload | Release | First second | While it lasts | The second of its end | The next | Recovery, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `silent` | 0.5.1 | 78 | 2-3 | 65 | 12 | 1.5 |
| | Hedged | 20 | 5-15 | **155** | 8 | 1.6 |
| `failover` | 0.5.1 | 15 | 2-3 | 43 | 3 | 1.5 |
| | Hedged | 50 | 3 | **164** | 28 | 2.7 |
| `repeated-faults` (client writes) | Hedged | 2-8 | 2 | 31, 36, **101** | | |

The limit for a hedged write is the hedge delay and one round trip, about 10 ms. The start of a silent fault is near that. **The tail is now the fault's end,** when the returning daemons replay or run their
certificate handshakes on cores that the load already fills to three quarters. A source that lacks CPU time falls behind its schedule, and no spare helps a write that has not been sent.

With 192 daemons, which leave half of the cores idle, `rolling-restart` had 4.6 to 10 ms in each of its 16 shutdowns, no write over 31 ms, and no refusal. Those writes were hedged.

## The quiet seconds

`perf record -a` for 3 s of `silent` without faults, as a share of all 32 cores:

| | 0.5.1 | Now |
| --- | ---: | ---: |
| Loops, in the kernel | 32.0% | 31.8% |
| Loops, in the library and the load generator | 20.2% | **28.7%** |
| I/O threads, in the kernel | 1.1% | 2.2% |
| Idle | 36.2% | 24.4% |
| The daemons' cores over the run | 20.6 | 23.2 |
| TCP segments in those 3 s, millions | 1.95 | 2.01 |

So the lower retransmission timeout adds few packets, and the cost is in user space. The largest increases are in functions that did not change, and that touch a session first:
`SessionStream::handle_frame` went from 60 to 384 samples, `Peer::predict_placement` from 53 to 329, and `FlowController::sample_delays` from 127 to 316. That suggests the cache misses which the deleted prefetch tables hid.
[Measured by themselves](real-host-defaults.md), the deletions cost 2 to 3% on another host, and [call groups](load-generator-call-groups.md) 4 to 5%. The 13% here was not separated further.

## What stands in the way of 20 ms

1. Certificate handshakes in a restart. [No pace helps](handshake-limit.md), so a restarted process must inherit its secrets.
2. The replay of calls that a spare has long replaced. Discardable calls remove it.
3. The CPU time of a message, which decides how much is left for 1 and 2. A session that touches fewer cache lines would replace the prefetches.
4. [Admission after a backlog](bug-990-backlog-of-call-groups-drains-slowly.md).
