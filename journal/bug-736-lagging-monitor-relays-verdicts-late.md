# Bug 736: a lagging monitor relays verdicts seconds late

Found on 494 machines (J37; see [fast failover](fast-failover.md)). A quarter of the daemons got most verdicts 2.5 s late, because their monitor was short of CPU time.

**Cause.** A subscriber cannot tell that an answering monitor is behind. The monitor falls silent after 1 s of lag, and the subscriber leaves it after 2 s more.

**Fixed in part.** A process that knows of the epoch, from a message's `min_map_epoch` or a `wait_for_map_epoch`, now asks further monitors after 200 ms
([bug 667](bug-667-monitor-fault-resets-sessions.md)).

**Open** for a process that does not know of it. No option was built, because each adds load during a failover, which only a fleet can measure:

| Option | Concern |
| --- | --- |
| Peers exchange their epochs | Keepalives are 2 s apart, which is too slow. A frame for each urgent epoch is 480,000 frames among 2,400 daemons with 200 peers |
| A daemon that awaits a verdict asks further monitors | After the loss of a zone, every daemon would start a certificate handshake with another monitor while the verdicts are being decided |
| A follower that is behind names the leader's epoch to those that await a verdict | The same, if a storm delays all followers. And a follower without CPU time sends that notice as late as the epoch |

**Test.** The expected failure `DetectorKnownIssueTest.EpochReachesTheDaemonsOfALaggingMonitorWithinASecond`.
