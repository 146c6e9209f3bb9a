# Bug 980: a daemon could take over a lock, and nothing fenced its writes

**Symptom.** A daemon took a lock with `take_over_locks` on `ClusterMember::get_monitor_client`. The next take-over blocklisted `daemon.0@NUMBER` and returned its epoch.
A replica that had this epoch still dispatched the daemon's write, and `is_fenced` was false.

**Cause.** The stored ID is that of the daemon's session with the monitors. Its sessions with other daemons have its plain name, which no entry of the blocklist covers.

**Fix.** The call fails with `invalid_argument` on a member's client, and on one that was created from a daemon's configuration, as in the C API.
Fencing the daemon's own sessions would also stop its forwards and repairs for every other lock, and contradict the map, which shows it as `up`.

**Test.** `DaemonTakeOverTest.IsRefusedUnlessTheConfigurationIsAClients`.
