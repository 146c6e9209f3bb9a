# The load generator on call groups

## Problem

The load generator had its own fan-out, reply count and failover, so a benchmark measured that code and not the library. It failed over only on a verdict.
The checker saw streams of messages, and no writes: a write that completed with one reply too few would have passed, and looked fast.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Which streams use groups? | All, or only those that need them | Those with `failover` or `required`, and every primary. The comparison transports need plain messages anyway, and the other workloads keep their traffic |
| How is a spare stamped? | A stamp is a counter and a hash chain for each channel, so stamping and sending must be one critical section. The library sends a spare after `choose_spare` has returned. We considered refusing `failover` with several threads, and unlocking in a later task | The library got `on_spare_started`, in which the generator unlocks. A task could run after a handler that blocks |
| How are a write's replicas checked? | A record for each write would take over 100 MB for `silent` | The recorder counts the distinct senders whose own stamps repeat the write's ID, and keeps one record for each second and count. The checker compares that with the manifest, and the last counted call of each stream with the replica's deliveries |
| How is "one result for each call" checked? | Runs of counters fragment, because groups complete out of order | A count and a sum of hashes, for the started and for the reported calls of each stream |
| What does a source do after `would_block`? | One queue would block every peer behind one. New writes that overtake the queue starve it | One queue for each peer and stream, as for plain messages |
| What is the 0.5.1 baseline? | Today's generator cannot build without groups | The last generator with its own failover, with today's faults and checker |

Replies to a source's calls still pay the workload's handler time. Otherwise the `slow` fault would have lost half of its load.

## Wrong assumptions of the checker

- **A reset notice returns every unconfirmed message.** It leaves out the calls that the peer has confirmed. Replicas answer in order, so that never showed. A primary does not, and a test reported 1 to 3 lost messages in two of six runs. The checker now accepts such a gap only if the receiver's history has the message.
- **A message's sequence number is its counter.** Rejections take sequence numbers of channel 7, and so does a drain's barrier. Workloads can no longer use that channel.

## Measurements

All are on 32 otherwise idle cores. Times are the surviving writes' p99 in the worst second, in ms, for `replication`/`peak`.

### What each change costs

These runs have only the workload's first fault, for 7 s, with seeds 102 and 103, alternating. "Plain" is the earlier generator on the library that has call groups and libssl.

| Variant | `silent`: partition | Its first second, `peak` | `failover`: restart | Cores of the daemons, `silent` |
| --- | --- | --- | --- | --- |
| 0.5.1 | 80/52; 65/105 | 52; 105 | 18/33; 21/58 | 23.8; 23.0 |
| 0.5.1 without `limit_wakeups` | 71/52 | 52 | 15/40 | 23.3 |
| Plain | 75/64; 71/111 | 48; 111 | 35/124; 31/37 | 24.2; 24.0 |
| Hedged | 15/49; 12/47 | 7; 9 | **53/256; 44/168** | 25.4; 24.9 |
| Hedged, with `limit_wakeups` | 19/56; 17/26 | 6; 9 | 26/126; 30/172 | 25.3; 25.1 |
| Hedged, with a core for each `peak` source | 19/11 | 5 | 65/41 | 24.1 |

**Hedging removes the wait at the start of a fault. The worst second is now the one in which the fault ends.** The returning daemons then replay and reconnect, on cores that are already three quarters busy.
A `peak` source needs most of a core, gets less, and falls behind its schedule. No spare helps a write that has not been sent. With a core of its own, that source has 11 instead of 49 ms.
A restart is worse than a partition, because 4,000 certificate handshakes with libssl keep the daemons at 28 or 29 cores for two seconds.

We first blamed `limit_wakeups`, which had become off by default. Turning it on changes little.

Groups cost 4 to 5% more CPU time than plain messages, with or without hedging. The profile is flat, and looks like cold cache lines. About a third of the difference is in the generator and the recorder.

### The whole workloads

One run for each cell, at commit f5cece85 with seed 201. Faults are separated by semicolons. The figures of 0.5.1 are from other seeds, and were not alternated with these.

| Workload | 0.5.1 | Hedged | Verdict alone | Quorum of one |
| --- | --- | --- | --- | --- |
| `silent` | 37-128 | 52/453; 67/554 | | 24/176; 21/92 |
| `failover` | 21-33 | 58/247; 48/264 | | |
| `slow` | 5-36 | 3/3; 8/51 | | |
| `repeated-faults` | 62-973 | 8; 35; 73; 88 | 69; 66; 71; 62 | |
| `power-loss-leader` | 344-487 | 73/344; 29/132 | 403/587; 15/33 | |
| `hung-workers` | 3,900, and refusals | 18; 17 | 226; 197 | |
| `zone-link` | 3,020/3,221 | 319/3,020 | | |
| `zone-loss` | 520/570 | 2,953/6,577, and 12,862 writes over 5 s | | |
| `silent-fleet-network` | 755-1,107 | 638/refused; 503/789. Quiet: 344/411 | | |

- **Path dials cost CPU time during a real outage.** With 900 sessions cut between 90 daemons, the daemons went from 1.8 to 2.8 cores for two seconds, with or without hedging. 0.5.1 went from 1.5 to 1.9.
  Before the path rules, `zone-link` had 39/256 in its first second, and `silent` had 7 to 9 for `peak`. With the budget for connects (97d60850), the same 90 daemons go from 1.9 to 2.1 cores, and the first second has 6 ms. The table precedes that budget and the limit on handshakes.
- **`zone-loss` restarts 133 daemons,** whose handshakes starve the survivors. Its first second has 56/226.
- An earlier series had heavy steal time, and `silent` then had 99/705 and 40/1,476. These workloads leave too little idle CPU time for a shared host.

| Guard | Target | Measured |
| --- | --- | --- |
| Hedges without a fault | Under 2% | 0.0 to 0.2%, and 1.1% on the fleet's network |
| CPU time without a fault | 2% more | The same as with `hedging = false`: 24.5 and 24.6 cores, and 17.2 and 17.5 for client writes. But 7 to 11% more than 0.5.1 |
| Twice the capacity | 5% of the goodput | 1.5% of the calls are hedged. The daemons deliver 76,100 messages a second, hedges included, and 74,500 without hedging |
| A replica paused for 30 s, without a verdict, under writes of 256 KiB | Bounded memory | At most 88 MiB resident for a quorum of client writes, 37 MiB with hedges, and 29 MiB for a quorum under a send limit of 64 MiB. These ran on four cores |
