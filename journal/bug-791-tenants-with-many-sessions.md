# Bug 791: an overload by tenants with many sessions is not refused

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. With three tenants of 100 sessions each, calls waited for 7 to 12 s, as in release 0.5.0.

**Cause.** Each session got the limit that was computed for its whole tenant.

**Fix.** A tenant's sessions share its limit, and take turns if that leaves less than one message each. A tenant above its limit is stopped whole, because its idle sessions know no limit. The script's median is 356 ms.

**What failed.** The turns kept the queue so short that the overload ended every few seconds, which gave a p99 of 1.1 s. It now lasts while sessions wait.

The first version also missed a case of the isolation matrix, `pause --size 4K --clients 1000 --saturating --retry new-session`: healthy clients waited for 1.7 to 2.1 s instead of 0.3 s.
Their tenant's other requests waited for a paused replica, so no release gave a turn. Ignoring overtaken requests alone did not help. With turns at each tick of a stalled queue, the wait is 0.4 s.
`StuckTurnsTest` shows it in the simulator. It fails without the turns of a stalled queue (a gap of 1.2 s), without the bound by unpassed requests (a sixth of the capacity), and without both (2.1 s).

**Tests.** `AdmissionTest.TenantsWithManySessionsWaitBrieflyAndRefuseNoQuietTenant`.
