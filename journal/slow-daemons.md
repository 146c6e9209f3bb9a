# Flagging slow daemons

## Problem

With 3% of the daemons 20 times as slow, the p99 of all writes is theirs: 29 ms instead of 1 ms in `slow.toml`. They answer every probe.

## Design

| Choice | Reason |
| --- | --- |
| Each witness compares its own peers | An absolute threshold fits no two clusters, and a witness's own load cancels out |
| The shortest response time of a second | A short stall raises the mean for every witness, and the minimum for few |
| The suspect reports how many peers it has answered | The leader needs a denominator. Lists of the normal peers would add about 1 kB to each status |
| A daemon with three times the median's messages is exempt | Moving its work would make it fast, and the flag would alternate |
| `is_available` ignores the flag | A slow daemon may hold the only copy |

The alternatives were not measured.

## Results

| Cluster | Flag after, ms | p99 before it | After it | Quiet second |
| --- | --- | --- | --- | --- |
| 72 daemons on 3 cores, handlers of 1 ms | 1,785 | 7.7 | 1.3 | 1.1 |
| The same with 28 ms more for a round trip | 1,652 | 28.8 | 1.2 | 1.1 |
| 216 daemons on 16 cores, handlers of 1 ms | 1,663 | 5.1 | 0.8 | 0.5 |
| The same with 28 ms more | Only 6 of 7 targets | 51 | | 0.5 |

One run each. The seventh target may have been a peak source, which is exempt. That was not checked.

## What failed

The first version flagged on one second of evidence. On the `fleet` profile with saturated CPUs, it flagged daemons in each of three runs, most of them
while they worked through their backlog after a partition. A daemon is now exempt for 5 s after its return, and the evidence must last longer
where the probes have seen long delays.

## On 200 machines

Daemons that no fault had touched were flagged 264 times, on 23 hosts. Those hosts were in fact slower than the others, by their own writes:

| Host | Flags | Lower quartile of its writes in a typical flagged second, ms |
| --- | --- | --- |
| A typical one | 0 | 4 to 10 |
| 100 | 25 | 35 |
| 122 | 22 | 50 |
| 104 | 31 | 80, and at times 300 |

But the cluster's p99 was 155 ms without a fault, so they did not stand out from what the network did anyway. They also used up the limit of 5%.

A witness now reports a peer only if it exceeds the upper quartile by the longest recent delay, which the probe timeout gives. That alone would let a very slow daemon raise the timeout
and hide behind it. So 15 interquartile ranges also suffice, which keeps a daemon that is 20 times as slow above the threshold in every case. A larger fixed multiple was rejected:
on a quiet network, a handler of 1 ms is only about seven times the upper quartile.

## On a saturated link

With `saturated-link.toml`, the leader had evidence against the slow host from most of its requesters, and none against any other host. But the evidence had to last for 9 to 14 s without a gap, and the
host's writes took 7 s by then. That duration exists for the backlog after a delay spike, which is shorter than the spike and shrinks. A saturated link's backlog grows.

So a witness now sends the response time, and a second of evidence counts up to five times as that time approaches the probe timeout. A multiple of the witness's threshold was rejected as the weight:
where delays are rare, that threshold is a few milliseconds, and every backlog after a spike would have the full weight.

The limit of 5% counts only daemons whose evidence is complete. Otherwise moderately slow hosts could keep the worst one from being flagged.
[fast-failover.md](fast-failover.md#saturated-links) has the results.

## A busy daemon with a slow path

On 32 quiet cores, `slow.toml` with seed 11 never had a complete verdict for the added packet delay, and `peak` kept a p99 of 35 ms. The eight busiest peers of each peak source
receive over three times the median's messages, so they were exempt as busy, although they are nearly idle. Two runs in five have such a target.

A delay on the path slows the daemon's own requests as much as its peers'. A queue before its handlers does not. So the exemption ends if the lower quartile of its own response times is 80% of the witnesses' mean,
unless it reports a shortage of CPU.

| Not built | Why |
| --- | --- |
| TCP's round-trip time | It includes delayed acks of up to 40 ms, which a busy receiver causes too |
| A comparison with the daemon's earlier load | A daemon that was fast at 95% of its capacity handles about as many messages when it is saturated |
With that rule, the same seed was flagged after 1,959 ms, and `peak` then had a p99 of 3.5 ms, against a quiet 2.7 ms. The slow handlers were flagged after 1,762 ms, with 3.3 ms afterwards.

## Two witnesses

Three identical daemons of `examples/object_store`, on one core and without a fault, had a brief flag in one of two runs. A witness with two peers has no measure of their spread, and two witnesses
sufficed with one report each. The evidence now needs 8 reports, so two witnesses must agree for 3 s more. Four runs afterwards had no flag. Nothing changes for 8 or more witnesses.
