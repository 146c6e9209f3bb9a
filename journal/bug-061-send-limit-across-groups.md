# Bug 61: peer groups and second messengers bypassed the send limit

Found by the testers of overload and of cluster members, both models: 6 GiB and 3 GiB resident, with no fault.

**Cause.** A handler may defer beyond the limit because its dispatch then stops. But the deferral closed the target's gate, and dispatch checked the source's.
`Messenger::create` also checked only one pair of limits against the memory limit.

**Fix.** `DeferralGate::extend_closure` keeps the running handler's gate closed until the target's opens. The start adds up the application's groups.
See [the design](backlogs.md), also for the library's own groups, which it leaves out.

**Tests.** `SendLimitTest.HoldsForTheHandlersOf*`, `MemoryFitTest.LimitsOfAllPeerGroupsMustFit`. The two scripts peak at 956 and 1,028 MiB.

**Cost.** A full send limit also stops the groups that forward into it. With peer groups in a container, default limits shrink further, and explicit ones can be refused.

## The library's own groups

A monitor's three groups and a daemon's group for administrators were not added up, so a monitor started in 4 GiB with limits of 8 GiB. Setting `reserves_memory` for them was rejected:
a limit that carries the largest value is 224 MiB, so a monitor would no longer start in under 1,792 MiB, also after an upgrade, and a daemon's application would lose half of its limits.

**Fix.** Those groups can have limits and message maxima of their own. `fit_peer_groups_to_memory` divides 7/8 of a monitor's memory among all four, down to 224 MiB for each limit.
A daemon's administrators get what the application leaves of the 7/8, and at least 1/32 of the memory. Neither makes a start fail, and nothing changes without a memory limit.

**Tests.** Four cases of `PeerGroupsTest` fail without the monitor's part. `AdminGroupTest` covers the daemon's part.

**Cost.** A monitor in 4 GiB has limits of 448 MiB, not 1 GiB, and one in 2 GiB has 224 MiB, not 896 MiB. So its memory is short earlier, and it evicts stuck clients earlier. Throughput was not measured.
A daemon in 512 MiB can send a session report of 2.7 MiB, not 24 MiB.

**A monitor in under 2 GiB.** Its eight limits still add up to 1,792 MiB, so it now refuses to start, and so does one whose explicit limits leave the groups too little.
`PeerGroupsTest.MemoryLimitThatTheQueuesCanExceedIsRefused` replaces the expected failure. That stops such a monitor at its upgrade, which had been the reason against it. But an upgrade
stops one monitor while an operator watches, and full queues could kill all of them under load. Two other ways were not built:

- One budget for several groups would let clients take the memory of daemons or of consensus, which the groups exist to prevent.
- Separate maxima for each direction would need a change of the handshake, which has one maximum for each channel. A budget holds two largest messages of each channel,
  so the requests and read responses of three groups (2 x 3 x 53 MiB) and the consensus messages (4 x 33.5 MiB) alone would still exceed the 448 MiB of a container of 512 MiB.

A daemon's second messenger, which talks only to the monitors, is not added up either. No run has filled its limits.
