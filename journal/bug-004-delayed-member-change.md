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

The first run of the tester's script with the fix reverted nothing in 29 of its 30 trials, and then reached its limit of 175 s. Each
`monitor remove` of a learner that had never run waited 0.45 s for it, because a new member counts as active. The leader no longer
waits for a learner that has stored nothing.
