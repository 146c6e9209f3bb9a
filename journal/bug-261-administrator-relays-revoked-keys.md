# An administrator passed on the keys that a revoked monitor had sent

**Found by** an independent tester, a model, in the fix of bug 194 and before its release.

**Symptom.** A revoked monitor sent an administrator's key as revoked to a client that had missed the monitor's revocation. That client reported it under its own valid key, and the leader committed it.

**Cause.** The client reported every key that it knew, including those of any monitor's `Directory`.

**Fix.** It reports only its `revoked-keys` files, and the revocations that it has made itself.

**What remains.** A revoked monitor can still send keys to a member that has missed its revocation, as in 0.4.0, where every monitor then saved and refused them. The leader now also commits them.
That member cannot tell it from a valid monitor, which could commit any entry as a leader.

That stays open, with the expected failure `RevokedMonitorKnownIssueTest`. No contained change closes it:

| Option | Why it fails |
| --- | --- |
| Keys from a peer end with that peer's revocation, like an administrator's report | The holder sends the same key as a committed entry instead, and the deceived member then passes it on as its own |
| Accept a peer's keys only after hearing F other members | With one of three monitors down, a follower whose disk hangs would learn no revocation ([bug 21](bug-021-revoked-key-through-a-follower.md)) |
| Administrators sign each revocation | It would work, but needs a new format for the log, the directory and the `revoked-keys` files, and the unsigned ones of 0.4.0 must stay valid |

**Test.** `test_administrator_does_not_report_the_keys_that_a_monitor_has_sent`.
