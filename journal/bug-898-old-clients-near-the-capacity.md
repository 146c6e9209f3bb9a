# Bug 898: clients of release 0.5.0 near the capacity wait ever longer (open)

Found by a tester, a model. It is the rest of [bug 891](bug-891-old-clients-below-the-capacity.md). 100 old tenants offer 0.9 of a worker's capacity, and 100 upgraded ones twice the capacity.
The old ones' median wait passes 13 s, against 1.2 s before the fix of [bug 855](bug-855-upgraded-daemons-lose-to-old-ones.md). The upgraded ones wait for up to 4.3 s. A load of 0.85 shows it too.

**Cause,** by reading. From seven eighths of the capacity on, the old peers get only half of the worker, and nothing refuses their excess. The average of their load is noisy enough to cross that threshold earlier.

**Open.** No fix was tried. A threshold of 1 with a longer average would narrow it. The fix of bug 855 stays, because without it 150 upgraded tenants got 1% of a worker that 150 old ones filled, in the simulator.
That was worse than release 0.5.0, with which the load of bug 891 already waits for 20 s.

**Test.** `AdmissionKnownIssueTest.UnlimitedTenantsNearTheCapacityKeepWaitsShort` is the expected failure.
