# Bug 61: peer groups and second messengers bypassed the send limit

Found by the testers of overload and of cluster members, both models: 6 GiB and 3 GiB resident, with no fault.

**Cause.** A handler may defer beyond the limit because its dispatch then stops. But the deferral closed the target's gate, and dispatch checked the source's.
`Messenger::create` also checked only one pair of limits against the memory limit.

**Fix.** `DeferralGate::extend_closure` keeps the running handler's gate closed until the target's opens. The start adds up the application's groups.
See [the design](backlogs.md), also for the library's own groups, which it leaves out.

**Tests.** `SendLimitTest.HoldsForTheHandlersOf*`, `MemoryFitTest.LimitsOfAllPeerGroupsMustFit`. The two scripts peak at 956 and 1,028 MiB.

**Cost.** A full send limit also stops the groups that forward into it. With peer groups in a container, default limits shrink further, and explicit ones can be refused.

**Open: the library's own groups.** A monitor's three groups and a daemon's group for administrators are not added up, so a monitor starts in 4 GiB with limits of 8 GiB.
`PeerGroupsKnownIssueTest` is the expected failure. Adding them up was considered and not built: a limit that carries the largest value is 224 MiB, so a monitor would no longer
start in under 1,792 MiB, also after an upgrade. The groups need limits and message maxima of their own.
