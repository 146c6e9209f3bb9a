# Bug 687: a restart of all monitors on few CPUs ends leases (open)

**Found by** a tester of 0.5.0, a model, with 2,000 holders at a TTL of 3 s, and five monitors on one CPU.

**Cause.** The new leader's timers run while the holders wait for their handshakes, most of them at followers.

**Not fixed.** The leader does not know the followers' handshake queues. It could extend the timers while holders keep returning, but that needs a bound, and was not tried.

**Test.** `LeaseTableTest.NoLeaseExpiresWhileTheHoldersReconnectForLongerThanTheTtl` is an expected failure.
