# Bug 925: a frozen file system on the leader stopped all keys for 6 s

**Cause.** The leader kept sending heartbeats, and resigned only after its disk had been slow in four probe intervals.

**Fix.** `StallDetector`; see [the design and its figures](stalled-leader-disk.md).

**Tests.** `SlowDiskScenarioTest` has two tests of a frozen leader, and three in which slow or frozen disks must cause no election.
