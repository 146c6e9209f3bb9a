# A delayed `monitor add` or `monitor remove` applied again

**Found by** the tester of the store's leads, a model.

**Symptom.** The path to the leader failed just after the command's probe. The command succeeded through a follower and exited, and
so did the opposite command. The kernel then retransmitted the first request from the closed socket, which reverted the second.

**Cause.** A membership request had neither an identity nor a condition.

**Fix.** The client lists the members first, and sends that version as `expected_version`. The leader neither proposes a list nor
resigns for a request with another version. If the list has the requested state, the request still succeeds, so a retry across a
failover does. After a refusal the client starts again, unless another attempt may have had an effect: that gives `outcome_unknown`.
Member changes are rare, so the condition alone suffices here, unlike for the map (bug 3). No log entry changes.

**Test.** `DelayedRequestTest.CopyDoesNotRevertALaterChangeOfTheMembers`, which fails with the monitor of 0.3.0.

**Cost.** One more commit for each command, and up to 1 s more while a member answers but stores nothing.
