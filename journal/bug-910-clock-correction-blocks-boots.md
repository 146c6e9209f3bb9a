# Bug 910: daemons cannot boot after the monitors' clocks are corrected backward

**How it showed.** Daemons booted while the monitors' clocks were two hours ahead. The clocks were corrected, everything crashed, and the daemons
started on new ports, before the monitors. 9 to 10 of 24 waited until their predecessors were retired, which under maintenance never happens.

**Cause.** A new leader compares a boot's start with the start that the map stores for the entry's process, both on the monitors' wall clocks
([bug 30](bug-030-unseen-boot.md)). The stored one was two hours too late, so each successor looked like an older process that had been cut off.

**Fix.** Two facts now refute the wall clocks.

1. A stored start that is still in the leader's future proves that the clocks disagree.
2. A boot names the incarnation that its data directory held at its start. If that is at least the entry's, it follows the entry's process, because
   only one process at a time locks that directory.

The first alone repairs the report's case, but not its kind: with clocks that were only a minute ahead, the stored start is in the past by the time of the
election. The second needs no clock, and covers every restart on the same disk. The first remains for empty disks, and for daemons of 0.5.1.

**What remains.** A replacement on an empty disk still waits if it starts within the clocks' error after its predecessor, and the leader is elected after that.
Its restart ends the wait. That is the limit which bug 30 proves. Rule 2 can also let the older process keep a name, if that one had an earlier start that
never committed, and its replacement has a slow clock and is silent at a new leader.

**Tests.** `BootTest.StoredStartInTheFutureOfANewLeaderDelaysNoSuccessor` and `SuccessorWithTheSameDataDirectoryBootsWhateverTheClocks`.
