# Bug 814: a short outage of the monitors ended renewed leases

**Found by** the tester of the recorded history, a model. Release 0.5.0 has it too.

**Symptom.** The monitors had no quorum for about a second, and the leader kept its term. Up to 6 of 24 locks with a TTL of 1 s ended, if a client on the leader's host kept renewing.

**Cause.** An isolated leader expires no lease, but its timers stopped only because nothing read the clock. Each renewal that still arrived advanced all of them.

**Fix.** The timers stop while the leader is isolated. Restarting them at the isolation's end was not chosen: a leader that is isolated once in each TTL would never expire a lease, as in [bug 768](bug-768-no-expiry-while-followers-stall-in-turns.md).

**Test.** `AdmissionTest.RenewalsThatReachAnIsolatedLeaderExpireNoOtherLease`.

With the fix, the tester's script passes.
