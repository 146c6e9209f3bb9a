# Bug 672: a daemon with one peer or none was never flagged

**Found by** a tester of 0.5.0, a model.

**Symptom.** A paused replica of `examples/replicated_log` stayed available until it was down, after 8 s.

**Cause.** A flag needs two witnesses, and the leader asked only the suspect's peers.

**Fix.** If too few peers can probe it, the leader has its neighbors open a connection and ask for its name. An overdue status opens the inquiry of a daemon with few peers.
`ProbeQuery` and `ProbeReport` have new fields for that, which release 0.5.0 ignores.

Counting the leader as the second witness was rejected. One host's faults would then flag a daemon that its clients still reach, and a daemon without peers would have no witness.

**Tests.** `UnresponsiveTest.NeighborsAreWitnessesAgainstADaemonWithOnePeerOrNone` and `DaemonWithoutPeersThatAnswersItsNeighborsIsNotFlagged`.

**Cost.** Up to 3 connections for each query about a silent daemon that has few peers.
