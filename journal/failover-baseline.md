# The main number before fast failover

Each cell is the surviving sources' worst-second p99 of the worse stream, in ms, for the two faults of three seeds. Release 0.4.0 ran alternately with the later commit,
with the same generator and checker, on a 32-core AMD EPYC virtual machine. No run had a violation, a refused write or a false verdict.

| Seeds | Commit | `silent` | `failover` |
| --- | --- | --- | --- |
| 7101-7103 | 267fb7c | 5,369, 5,503; 5,771, 5,369; 5,369, 5,369 | 344, 285; 285, 239; 336, 638 |
| | 30e0f3d | 5,637, 5,637; 5,503, 5,503; 5,369, 5,369 | 260, 277; 336, 214; 822, 310 |
| 7201-7203 | 267fb7c | 5,623, 5,503; 5,503, 5,369; 5,235, 5,369 | 231, 201; 164, 285; 86, 147 |
| | acf010b | 6,174, 5,369; 5,369, 5,235; 5,369, 5,369 | 386, 487; 369, 520; 277, 411 |

The host delayed the first batch's CPUs far more than the second's. In the second, the CPU time for a message was 0 to 3% above that of 0.4.0.

## A regression of restarts

In the second batch, each of the six restarts was slower than on 0.4.0, by 155 to 285 ms. The first batch shows no such difference.

The replay limiter, the dial backoff of bug 205 and the split of `Peer` lie between the two commits. A trace shows [the first of them](bug-310-replay-limit-after-restart.md).

## Delivery gaps after heavy loss

After 60 s of 45% loss between 30 daemons on four busy CPUs, an outside checker counted 19 delivery gaps on 53267baa and 5 on 0.4.0. The longest were 9.8 and 10.8 s.
Three further runs of each, side by side, show no regression: 0, 0 and 1 gaps on 6ada5a5e, and 3, 0 and 0 on 0.4.0. The longest were 10.4 and 22.6 s.
The first pair had eight mostly idle CPUs each, and the others four busy ones. So both releases sometimes have such a gap, and its cause is unknown.
Ten later runs, after [handshakes could be extended](handshake-extension.md), had no gap. That does not show that the cause is gone.

## With fast failover

a2def6a and d7e0fd5, on either side of the dial backoff, did not differ: 428 to 1,510 ms and 344 to 1,745 ms, on a host that delayed the CPUs heavily.

| Seeds 7311-7313 | `silent` | `failover` | CPU time for a message, us |
| --- | --- | --- | --- |
| 267fb7c | 5,771, 5,503; 5,369, 5,503; 5,369, 5,369 | 168, 214; 155, 285; 90, 403 | 61.9-66.7 |
| 6894b2c | 63, 176; 90, 134; 86, 164 | 189, 239; 176, 132; 151, 189 | 65.8-70.0 |

In `failover`, the `replication` stream fell from 71-138 ms to 38-49, and `peak` sets the figure. The CPU time rose by 6%, because replies started probe timers. d18cd73 stops that.
