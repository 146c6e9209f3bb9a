# Bug 600: `reinstate` made one of three monitors a second cluster

A tester of 0.5.0 damaged a log record from before a cluster had grown from one monitor. After the advised `reinstate`, that monitor led alone in a partition, and its confirmed write was lost.

**Cause.** The member list came from the kept prefix, where the monitor is the only member.

**Fix.** [The superblock records the lists](member-lists-apart-from-the-log.md), which also gives the cost.

**Test.** `DamagedMemberListTest`, and the check `reverted_list` of `monitor_simulator --subject advice`.
