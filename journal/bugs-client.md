# Bugs found by the client's and the operator's tests

| Bug | Found by |
| --- | --- |
| No session could reconnect: every TLS handshake with a pre-shared key failed for lack of a session ID context. A client never reached a restarted monitor, and a daemon that was marked down stayed down. The smoke workload showed it at the same time | `MonitorClientTest.AppliesEachWriteOnceAcrossLeaderKillsAndPauses`, `ClusterCommandTest.MarksDownAndRetiresDaemons` |
| `seqlink::DaemonList` was defined in two public headers with different members | Reading the headers |
