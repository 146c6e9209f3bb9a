# Bug 764: the simulator gave a disk the log of its erased predecessor

Seed 102873 of `monitor_simulator --subject advice` reported `diverged_store`.

**Cause.** The fault was wrong. A log loses its end by reverting to its image from the start of the round. For a monitor that was added again on an empty disk, that image was of its former disk, and of a history that a recovery had given up.
The monitor was then the only member, and the operator recovered from that log.

**Fix.** After such a recovery, an addition takes a new image. Permitting the given-up entries in the checker was tried first, and only moved the failure to `reused_version`.

**Test.** `MonitorAdviceTest.MonitorThatIsAddedAgainAfterARecoveryLosesTheEndOfItsLog` runs the seed.
