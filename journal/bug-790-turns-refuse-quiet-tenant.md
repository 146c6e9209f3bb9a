# Bug 790: turns refuse a quiet tenant

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. A regression. Beside five tenants with 30 sessions each, 20 to 75% of a quiet tenant's calls were refused.

**Cause.** The meter counted sessions, and stopped all of them.

**Fix.** It counts tenants. A tenant's sessions take turns among themselves, and all sessions only if the tenants are too many for one message each. The script has no refusal. A quiet tenant among hundreds that overload a daemon still takes turns, and weights do not count.

**Tests.** `AdmissionTest.TenantsWithManySessionsWaitBrieflyAndRefuseNoQuietTenant`.
