# Bug 786: a daemon that restarts in a cut-off zone stays up

**Found by** a tester of the fix of bug 767, a model, on real processes. That fix caused it, and 0.5.0 fails the same script.

**Symptom.** Zones of 6, 4 and 5 daemons. The link between the first two is cut, so the second is down. One more daemon is isolated, and is down. A daemon of the second zone restarts, and stays up for 30 s or more.

**Cause.** Each down daemon of that zone has a bad path to the isolated one, so all counted as faulty daemons that explain the link. The cut was never proven again.

**Fix.** Only a bad path to a daemon that is up counts.

**Test.** `ZoneLinkTest.DaemonThatRestartsInTheDownZoneIsMarkedDownBesideAnIsolatedHost` fails with all eight seeds without the fix.

**A lead.** The test's first version also cut the zones' monitors apart. With one seed of eight, the six daemons of the larger zone were then flagged. The run stopped there, because the simulator allows
flags on a third of the daemons or on one of several equal zones. That was not examined.
