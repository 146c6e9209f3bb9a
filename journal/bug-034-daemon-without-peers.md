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

## Release 0.5.0: unverified addresses

Both uncovered cases, and that of [bug 36](bug-036-listeners-that-never-answer.md), had one cause: the cluster was healthy unless a failure was proved. Now each address needs an answer every 10 s, or
`seqlink status` lists its daemon as unverified. The leader derives that for each query, so it costs no epoch, and no failure causes more probes from other hosts.

| Whose answer counts | Result |
| --- | --- |
| Only another host's | Rejected by reasoning. A cluster on one host, or one whose daemons have no route to each other, would never be healthy |
| Anyone's, the daemon's own too | Rejected by reasoning. Its own probe passes no firewall, so a port that has never worked stays hidden |
| Its own, only if it reaches no other host itself | Rejected by reasoning. A host whose client network is unplugged at the start reaches nobody, and would be healthy |
| Its own, unless a neighbor fails whose own address in that network answers other daemons | Chosen |

The chosen rule would list every daemon behind a firewall for each rack, so one neighbor in the same rack was added for daemons with a `client_address`.
A cluster with such firewalls on one subnet now needs `rack` labels.

**Wrong at first.** The simulator's new check, that a daemon which answers every host is never unverified, failed 5 of 2,000 seeds and a scripted case. A neighbor's failure counted for 10 s
after that neighbor had died, also from a late status, and the 10 s did not restart when the daemons returned from a partition. Of 16,000 further seeds, 502154 then failed:
a neighbor with an outdated map had probed the port from before a rebind. Ignoring outdated maps did not fix it, because that result outlives the map. A failure must now last for 4 s.

**Cost.** One connection to itself every 6 s for each address. With a `client_address` and racks, each address has up to four probers in place of three.

**Limit.** If no daemon reaches any other in a network, a firewall that also blocks the clients gives the same probe results as one that admits only clients. The same holds for a daemon that is alone in its network.
No daemon or monitor gets a packet that differs, so only a client can tell.

**Tests.** The three expected failures are ordinary tests. `check_only_daemon_whose_port_is_filtered` uses real sockets.
