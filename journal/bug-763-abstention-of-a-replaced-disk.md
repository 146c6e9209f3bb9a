# Bug 763: the simulator rejected the abstention of a replaced disk

Seed 51437 of `monitor_simulator --subject core` reported `false_abstention`, also on release 0.5.0.

**Cause.** The check was wrong. A machine with an unused disk from `init` was retired, and another confirmed a generation under its name. The first then returned, and correctly abstained (`is_unused_disk_stale`).
The checker marks a disk as stale only when the other machine finishes its recovery, and that one was killed just before.

**Fix.** A disk may abstain if its machine has never claimed a generation, and another machine of its name has.

**Test.** `MonitorReplacementTest.UnusedDiskOfAReplacedMachineMayAbstain` runs the seed. `MonitorCheckerTest.DetectsAUsedDiskThatAbstainsBesideAnotherMachineOfItsName` bounds the exemption.
