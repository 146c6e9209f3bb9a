# Bug 671: short pauses of one daemon slowed the failover of all

**Found by** a tester of 0.5.0, a model.

**Symptom.** Among 8 daemons, one paused for 0.9, 1.6 and 3 s. Another's failover then took 6 s.

**Cause.** The slowest tenth of the peers can raise the probe timeout only to 1 s, and a tenth of 7 peers was none.

**Fix.** That limit covers at least 3 peers, and at most half of them. The tester's failover now takes 1.04 s, which is the documented bound.

**Tests.** `ProbeTimeoutTest.OneOfFewPeersRaisesItOnlyToOneSecond`.

**Cost.** In a small cluster, a daemon whose delays exceed 1 s is flagged unless most peers have such delays.
