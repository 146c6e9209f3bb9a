# Emulating the network between hosts on one machine

## Problem

A failover timeout of 100 ms worked on loopback, and caused a retry storm on 200 machines. Loopback has no delay, so no local test could show that.

## Options

| Option | Result |
| --- | --- |
| `netem` | The test machines' kernel lacks it, and it has no delay spikes for a whole host |
| nftables `numgen` and `limit` | Loss and a rate limit, but no delay |
| nftables `queue` | That kernel lacks it too |
| A namespace and a TUN device for each host | Every packet of a run would pass the relay, also when only 3% of the daemons are slow |
| nftables `fwd` from the loopback interface to TAP devices | Chosen. Addresses and partitions stay as they are, and a set selects the packets |

## Measured effects

UDP datagrams between two daemons' addresses during a run, with the kernel's receive timestamps, on four shared cores of an AMD EPYC virtual machine. One run each.

| `[network]` | Offered a second | Result |
| --- | --- | --- |
| Empty | 1,000 | Median 0.14 ms |
| `delay_ms = 10` | 1,000 | Minimum 10.06 ms, median 10.6. Within a host, median 0.18 |
| `delay_ms = 5`, `jitter_ms = 10` | 80 | p10, p50 and p90 of 6.5, 10.9 and 14.9 ms |
| The same | 2,000 | 11.3, 13.3 and 15.2 ms: a packet cannot overtake, so a busy path tends to the maximum |
| `loss_percent = 2` | 10,000 | 1.93% lost |
| `packets_per_s = 5000`, `queue_packets = 500` | 10,000 | 4,992 a second, median 100.06 ms |
| `packets_per_s = 35000` | 50,000 | 34,990 a second |
| `spike_ms = 50`, `spike_period_s = 1` | 1,000 | 9.0% waited over 5 ms; 8.8% expected for two hosts |

No packet was reordered. One thread relayed at most 144,000 packets/s of 1,400 bytes, and 112,000 of 4,200 bytes. At 60,000 it added a median of 0.15 ms.
At low rates the wake-ups dominate: 43 us of CPU time a packet at about 15,000 a second over two threads.

Wrong guess: that the lateness of each write would show an overloaded relay. At 144,000 packets/s it counted 23 late packets, while the median
packet waited 45 ms in the device's queue. `late_packets` now includes those read from a queue that has not been empty for 5 ms.

## The `fleet` profile

| Value | Source |
| --- | --- |
| 35,000 packets/s, MTU 60,000 | The tunnel's limit of 30,000 to 39,000 ([fleet.md](fleet.md)), and its MTU |
| 1.5 ms of delay | A TCP connect took 2 to 3.5 ms |
| 8 ms of jitter | Fitted: the median host's replicated writes had a p50 of 13 ms |
| A spike of 300 ms every 20 s | Fitted: quiet seconds had a p99 of 50 ms in one run, and 344 ms in another |

With it, 54 daemons had a p50 of 16 ms and a quiet p99 of 180 ms. The profile lacks the fleet's few hosts that were slow throughout, and its
limit on bytes. The fleet's histories hold no packet times, so the spikes are inferred.
