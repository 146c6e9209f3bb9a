# Bug 421: the agent never learned of its monitor connections

**Found by** reading the code.

**Cause.** Only the simulator called `Agent::handle_connection_change`. `MapRuntime` did not, so every simulation passed with behavior that no real daemon had.

**Effect.** A monitor takes a closed connection for a sign of a crash, and a live daemon refutes that with an urgent status. A real one sent only its periodic status, up to 1 s later.

**Fix.** `MapRuntime::handle_monitor_connection` passes each change on.

**Test.** `ClusterMemberTest.ClosedMonitorConnectionCausesAnUrgentStatus`, which runs a real member against a monitor that never answers.
