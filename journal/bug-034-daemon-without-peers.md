# Bug 34: a daemon without daemon sessions had no observer

**Found by** the tester of the cluster library, a model.

**Symptom.** A firewall drops the packets to the port of a daemon that serves only clients. The cluster stays healthy without end.
If such a daemon is cut only from the monitors, it is marked down and retired, which resets its clients' working sessions.

**Cause.** Observers were chosen only among the application's sessions.

**Fix.** The daemons form a ring by the hashes of their names. Each is probed every 3 s by its nearest predecessors on 3 other hosts.
An answer counts as contact. A daemon is `stalled` if probes of one address fail, and no host has reported a success for 8 s.

These results stay out of the graph from which the leader assigns blame, so they can prevent a mark-down and never cause one. No work
may depend on such a path: daemons that only serve clients need no route to each other. So a failure counts only once the prober has
had an answer from that network. An answer has only a name, so it is no contact while another process of that name and address sends statuses.

**Tests.** `DaemonWithoutSessionsIsStalledWhileAnAddressOfItFails`, `HostWithoutSessionsThatIsCutOnlyFromTheMonitorsStaysUp`,
`DaemonsThatNeverHadARouteToEachOtherAreHealthy` and `NeighborSelectionTest`. The simulator checks every daemon's addresses from all hosts now.

**Cost.** On average one more connection a second for each daemon and address, and one pass over the map in each second with a new epoch.

**Not covered.** A cluster on one host. A port that has never worked, if its probers reach nobody else in that network. `DetectorKnownIssueTest` has an expected failure for each. Daemons of
release 0.3.0 probe no neighbors, and those of 0.2.0 are not probed either.

**A regression, found by the tester of the detector, a model.** A restarted process that could not reach the monitors, or one with a revoked
certificate, answered its neighbors, and so kept its entry from a mark-down or a retirement without end. A process that has not joined now
answers differently, and a peer's report of silence outweighs an answer (`NeighborAnswerTest`,
`SuccessorThatCannotBootDoesNotKeepADeadDaemonUp`).

**The rest of that regression.** A daemon without peers still stayed up if its certificate had expired, and for 300 s if it was revoked and the leader changed:
only the old leader knew its keys. The answer to a neighbor now names the certificates, and the neighbor compares them with its revocations, its
authorities and its clock. The leader keeps no keys. The tester suggested another answer while the monitors refuse the daemon, which misses a daemon that
is cut from them and then revoked. An answer of release 0.3.0 has no certificates and is no contact, as in that release.
A daemon that is already unheard at its revocation now stays up until the last trusted answer has expired, for up to about 8 s by the timers.
Tests: `KeyQueryTest`, `DaemonWithoutPeersWhoseCertificateIsRefusedIsRetiredByANewLeader` and `check_revoked_daemon_that_is_cut_from_the_monitor`.
