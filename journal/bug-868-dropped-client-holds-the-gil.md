# Bug 868: a dropped Python client waited for the monitors with the GIL held

**Found by** a tester of the client library, a model. No release has it.

**Cause.** A client's destructor now waits for the revocations of its dropped leases, for 2 s during an outage. `close` released the GIL, and the destructors of `MonitorClient` and `ClusterClient` did not.

**Fix.** Both release it.

**Test.** `test_dropped_client_waits_for_its_revocation_without_the_gil`.

**Cost.** None.
