# Bug 926: one bad network path of eight delayed writes by 6 s

**How it showed.** With one of eight paths dropping every packet, the worst second of replicated writes had a p99 of 3.9 to 6 s. Healthy daemons were flagged, and `seqlink status` called daemons `stalled` and monitors `unreachable`.
A lossy path, a lost uplink and a firewall that forgets its connections did the same.

**Cause.** A session dialed beside its connection only after 3.5 s. In 23% of the cases, the new connection hashed to the dead path too, and TCP repeats a SYN with the same ports, so that dial waited for its timeout of 5 s.

**Fix.** The four rules of [paths.md](paths.md).

**Tests.** `PathTest` in the session simulator bounds the delay for dead and lossy paths, a firewall and outages. `check_dead_path_between_two_hosts` in `test_network_faults.py` and
`BenchTest.SessionsLeaveADeadPathAndAFlushedFirewallWithoutAReset` use real sockets. `ConnectorTest.UnansweredConnectIsRepeatedFromAnotherSourcePort` covers the connect.
