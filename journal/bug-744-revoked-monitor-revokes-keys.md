# A revoked monitor could have any key revoked

A known issue of 0.5.0. It needed a monitor that had missed the revocation.

## Cause

That monitor took a peer's list of revoked keys for its own. It saved the list, gave it to its clients and passed it on, and the leader committed it.

## Fix

A peer's list is a report, like an administrator's. It refuses peers only at that monitor, and ends with the revocation of its sender. A leader commits it under the sender's keys.

An administrator's signature on each revocation was considered and not built. Earlier revocations and clients of 0.5.0 have none, and it would not stop forged consensus messages.

**Open:** the revoked monitor can report the informed monitors, which the uninformed one then refuses until it restarts. It can also send that monitor forged log entries, as any member can.
A revocation among those is then in that monitor's store, and is passed on.

No rule on today's messages removes the first part. The uninformed monitor receives the same bytes whether a revoked monitor reports a valid one, or a valid one reports a revoked one, and in the second case it must refuse that peer.
Ending a report when its sender falls silent would spare the restart, but would readmit a revoked monitor whenever the valid one fails. It was rejected on paper.

No rule removes the second part either. The test of it forges nothing: an unchanged leader commits a revocation with one follower, while only the third monitor knows that the leader's key is revoked.
Delete that one line of the setup, and the follower receives the same messages in a run where it must apply the entry and pass it on. A signature of the administrator would not help: a revoked leader can also append
grants, values and member lists, and the follower's log then wins the next election. Only entries that a quorum has signed would stop that, which is Byzantine consensus. Short lifetimes of certificates bound the risk.

## Test

`LostRevocationTest.RevokedMonitorRevokesNobodyThroughAnIsolatedMonitor`, which was an expected failure. It now commits the monitor's revocation first, which its comment had only assumed.
`RevokedMonitorKnownIssueTest` has both open parts.

## Cost

A monitor whose store lags no longer saves such keys or publishes them, so after a restart it needs a peer again.
