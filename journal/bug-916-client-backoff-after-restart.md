# Bug 916: a client's first call to a restarted daemon waits for up to 0.6 s

**How it showed.** A client opened its next session while the daemon was stopped. Once the map showed the daemon available, its first call took 57 to 630 ms.

**Cause.** The refused dials had raised the backoff to 1 s. A new address or a session reset ends a backoff, but the daemon kept its port, and a session that has
never been connected is not reset by a new incarnation.

**Fix.** A higher incarnation of the peer ends the backoff, and reschedules the dial.

**Test.** `SessionReconnectTest.NewIncarnationOfThePeerEndsTheBackoffOfAnUnopenedSession`.
