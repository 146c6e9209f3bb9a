# Bug 659: `map history` hid a daemon's flags

**Found by** a tester of 0.5.0. The epoch that flagged a daemon showed as `up, cause boot`.

**Cause.** The text rows had only the state, the cause and the address.

**Fix.** They end with the details that `daemon list` prints.

**Test.** `test_cluster_client_follows_the_map_and_reaches_a_daemon_by_name`.
