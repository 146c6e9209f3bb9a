# Bug 891: clients of release 0.5.0 below the capacity made an overload's queue grow

Found by a tester, a model. A regression from the fix of [bug 855](bug-855-upgraded-daemons-lose-to-old-ones.md). 100 old tenants offered 0.7 of a worker's capacity, and 100 upgraded ones twice the capacity.
The median wait passed 11 s, against 0.18 s before that fix.

**Cause.** The turns admitted as many upgraded messages as the old peers had queued. That count grows with the wait, whoever causes it. The old peers were left with half of the worker, which is less than their load.

**Fix.** The turns follow that count only while the old peers' arrivals reach seven eighths of the releases. Below that, the fewest turns still let the queue shrink.
The tester's script now has a median of 0.17 to 0.23 s. With old loads of 1 and 2, it rises to 3 s once, and is under 0.2 s after 12 s.

**Cost.** Old peers well below that load get all that they offer, and the upgraded ones share the rest. Near it, [bug 898](bug-898-old-clients-near-the-capacity.md) remains. Each arrival from an old peer costs one more atomic addition.

**Test.** `AdmissionTest.UnlimitedTenantsBelowTheCapacityLeaveWaitsShort`. Without the fix, that load has a simulated p99 of 8 to 15 s.
