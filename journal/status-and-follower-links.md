# `seqlink status` does not check the links between followers

**Found by** a tester of the operator's tools, a model, who did not report it as a bug.

**Reproduced** with three monitors in one network namespace, and a firewall rule between the two followers. After 20 s, `seqlink status` exited with 0. While the leader was stopped, a write failed after its timeout,
and `seqlink status` showed each follower waiting for the other. The first write after the leader's restart took 0.2 s.

**Not changed.** Each condition that [the reference](../docs/reference/cli.md#status) lists for the exit status 0 holds, and the fault budget counts an unreachable monitor as down. The cut and the leader's stop are two faults among three monitors.
The reference now says that these links are not checked. The page on rolling restarts now says that the majority must be connected.

**A check would be a new condition of health.** Monitors already send each other an announcement every 200 ms, so a follower could list those that it has not heard for several seconds.
That was not built in a release without features. It must also tolerate the reconnects after a restart or a partition.
