# Bug 61: peer groups and second messengers bypassed the send limit

Found by the testers of overload and of cluster members, both models: 6 GiB and 3 GiB resident, with no fault.

**Cause.** A handler may defer beyond the limit because its dispatch then stops. But the deferral closed the target's gate, and dispatch checked the source's.
`Messenger::create` also checked only one pair of limits against the memory limit.

**Fix.** `DeferralGate::extend_closure` keeps the running handler's gate closed until the target's opens. The start adds up the application's groups.
See [the design](backlogs.md), also for the library's own groups, which it leaves out.

**Tests.** `SendLimitTest.HoldsForTheHandlersOf*`, `MemoryFitTest.LimitsOfAllPeerGroupsMustFit`. The two scripts peak at 956 and 1,028 MiB.

**Cost.** A full send limit also stops the groups that forward into it. With peer groups in a container, default limits shrink further, and explicit ones can be refused.
