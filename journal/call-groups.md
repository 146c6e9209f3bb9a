# Call groups

In 0.5.1, a replicated write waited for its slowest replica until the monitors flagged it: 0.1 s for one clean failure, 0.9 s for the next, 3 s for a cut between zones, and
4 s for hung workers. Each application wrote its own fan-out and failover. A prototype in the load generator showed that hedging removes that wait. It had a timer for each write, and
cost 9 to 16% more CPU time. This entry records how the library's version was designed. Its figures are from four cores of a machine that other builds shared,
so they show directions and not limits.

## Which thread runs a group

| Option | Cost |
| --- | --- |
| Pass each result to the caller's shard | A task for each reply of another shard. Replies would leave their channel's order, and a never-sent call could not stop its channel without a further hold. Tasks are discarded at shutdown |
| A mutex for each group, and another for the timer's queue | Two locks for each result |
| **One mutex for the groups of the caller's shard** | One lock for each result. The functions run where the result arrives, as the callbacks of plain calls do, so they can overlap with several shards |

None was measured against the others. The first changes guarantees, and the second only adds a lock.

The counted replies are confirmed when they arrive. Holding them until the group ends would keep them in the inbox limit. But two groups could then each hold the credit that
the other's last reply needs.

## Reporting a call that is never sent

A session can refuse a call after the group has sent another, so `call_group` cannot return that error. A callback inside `call_group` would deadlock a caller that holds its own lock.
So a refused call becomes a withdrawn call of its session, which already stops the channel until its callback has run. Only a session that has ended needs a queue of reports.
The shutdown waits for the starts in progress, and then runs that queue.

A client needs backpressure without a source to pause, and a group that fails must send nothing. Asking every target first would take each link's mutex, which defeats the submission
queues of other shards. So a channel's first refused call is deferred, and sets a flag. Only flagged channels are asked.

## Holding the source

A deferred call pauses its source's channel. With a quorum, that would let the slowest replica stop the client. A group therefore starts all calls that have room, and defers the rest with holds
only while fewer than `required_count` are accepted. Without holds nothing slows the source, so such calls get the share that the calls to a stuck peer already had, 1/32 of the limit.

Eight daemons, 64 KiB client writes with three replicas, limits of 64 MiB, and one daemon paused for 30 s:

| `required` | Largest queue, MB | Largest RSS, MB | Completed of 77,800 |
| --- | ---: | ---: | ---: |
| 1 | 15.7 | 31.8 | 77,138 |
| 2 | 12.8 | 30.8 | 77,279 |
| 3, fixed | 12.4 | 29.1 | 16,443 |
| 3, with spares | 11.9 | 23.5 | 77,803 |

The third row is as in 0.5.1. The first three have no spare for a client whose primary is the paused daemon.

## When a call is late

The prototype moved its estimate by 3% for each sample, and ten times more slowly downward. From an estimate that a handshake has made 100 times too high, it would need 1,500 samples to recover.
A histogram has no such bias, and gives any percentile.

The guard is that hedging costs at most 5% of the goodput at twice the capacity. Sixteen daemons on four cores, 4 KiB writes to two replicas, one to three runs each:

| Rule | Hedged at 87% of the capacity | Median there, ms | Hedged at twice that load |
| --- | ---: | ---: | ---: |
| No hedging | | 9-64 | |
| Twice the p90 of 256 samples, a witness, and overlapping late replies as one sample | 7.9-8.3% | **537-772** | 7.8-8.1% |
| And at least the p98. Replies within 8 times the p90 count in full | 0.3% | 13 | 7.2-8.0% |
| And the estimate spans at least 8 round trips | Not run | | **1.6%** |

- **The first rule tipped a healthy cluster into overload.** The witness only excludes the sender's own delay. Under load the peers' queues differ, so there always is one. And a p90 leaves up to a tenth of the calls
  above any multiple of it, which is the whole budget. Counting overlapping late replies once hid exactly the replies that should have raised the estimate.
- **The second rule was expected to fix both loads, and fixed one.** A trace showed the delay of one sender swing between 41 ms and 3 s. Under overload a peer answers hundreds of calls at once, so 256 samples were one peer's burst.
- The p98 must not learn from faults, or a daemon that is 20 times as slow and gets 3% of the calls would never be hedged. So a reply after more than 8 times the p90 counts as twice the p90.
- Charging more budget for a hedge that the first call overtakes was not tried. A noisy network has many of those, and would have no budget left for a fault.

The goodput itself varied by more than 5% between equal runs, so the share of hedges is the evidence.

**A percentile follows one hot peer.** If a peer gets over a tenth of a sender's calls, and its queue grows gradually, each reply is on time by the previous ones. In one run without spare CPU time, the delay
rose to 790 ms that way. We took that for the cause of slow first seconds in a cut between zones, and tried a cap of 6 times the median, with and without counting overlapping late replies once. In three seeds with 60 daemons,
the first second's p99 was 21-132 ms without a cap, 35-252 and 20-206 ms with it, and 47-302 ms with the first rule. So the rule stayed. A profile then showed repeated connects to the unreachable peers using 0.9 of the four cores in that second.

The prototype hedged without a witness only while the sender was idle. A busy client whose only primary hangs is never idle, and gets no witness either. So any sender now hedges one call
without a witness, with the same backoff, and that spare's reply is the witness of the others. An outage of the sender's own costs about ten hedges.

A class without samples first waited 250 ms. A rare message size can meet a fault with its first call, so that is now 10 ms.

## A client's delay

A client must wait for its primary's hedge: in the prototype, six times the p90 did, and twice did not. An option would be easy to get wrong. `required_count = 1` also describes plain reads, and
`is_client` also describes clients that write to replicas directly. The channel rule gives the answer: a forward and its reply need two channels between a request and its reply.

## Cost

Each channel and size class is one queue in start order, and a shard has one timer. A dispatch thread cancels it when no call is outstanding, because an idle daemon would otherwise wake once more for each write.

`seqlink-datapath-benchmark trial --pattern replicate --peers 24 --window 64 --call-groups 0|1`, five alternating pairs, on the primary's core:

| | Writes a second | CPU time for a write, µs |
| --- | --- | --- |
| Two calls | 70,000-95,000, median 83,000 | 10.4-13.3, median 12.0 |
| A group with spares | 73,000-82,000, median 73,000 | 12.2-13.1, median 12.6 |

**That is about 5% more for a saturated primary, and misses the target of 2%.** A profile gives the group's code 5.1% of that core, of which 0.9% replace code of the two calls. The application's shared state and functions add 0.7%.
No function has more than 0.7%: the rest is five lock pairs, reference counts, two clock readings and four allocations. In a cluster of 40 daemons with 34,000 messages a second, the group's code had 3.4% of the samples.
