# An append that follows the report of a disconnect delays the failover

**Symptom.** A change that only shifted the simulator's timing made seed 38 of `RestartScenarioTest.CommitsWithinHalfASecondOfALeaderKill` fail. Two followers
handled the killed leader's last appends less than 1 ms after the report of its disconnect. They followed it again, and refused every pre-vote until `election_timeout`.

**Fix.** For 5 ms after the report, a follower accepts the entries of that process, but does not take them as a sign of life. After a false report, the next
heartbeat restores the leader.

A first version used `failover_timeout`, 30 ms. A falsely disconnected follower then stayed without a leader through more of that leader's pauses, and
`PausesBelowHalfASecondAndFalseDisconnectsCauseNoElection` saw an election.

Ordering the report behind the messages in the test was rejected: `Replica::handle_disconnect` promises no order. It was not reproduced on real processes.
