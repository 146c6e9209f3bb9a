# A revoked certificate kept its rights through a lagging follower

**Found by** the tester of guards, a model.

**Symptom.** 88 of 88 writes of a revoked administrator succeeded through a follower that was syncing, and 20 of 20 through one
whose disk hung.

**Cause.** Only each monitor's transport enforced revocations, from its own store. A forwarded request carried only a name.

**Fix.** A session knows the key fingerprints of its peer's chain. They accompany each request and each daemon status to the leader,
which checks them on arrival, and again when it proposes the change or answers the read or the watch. That also covers requests that
the leader had received before it closed the connection. The keys follow the client's name after `#`, which a leader of 0.3.0 takes
as a part of the instance, so the envelope needs no negotiation.

The answer is `NOT_LEADER`, not `PERMISSION_DENIED`. After a renewal, a client's old connection lasts until the revocation, and a
final error would end its watches although its next connection is valid.

Comparing only the follower's count of revocations was rejected: a session still delivers what a closed connection has received.

**Tests.** `AccessOrderTest.LeaderRefusesARevokedKeyThatALaggingFollowerAccepts`, and the three cases with `TheRevocationOf`.

**Cost.** 132 bytes for each forwarded request and status, and a copy of the fingerprints for each request.

**Limits.** A monitor that has not learned the revocation still answers `GetStatus` and obeys `monitor recover`, because no leader
takes part in them. A follower of an earlier release sends no keys.

**Still open,** from the tester of access, a model: such a follower also accepts a process with a monitor's revoked key as that monitor, and reports its incarnation to the renewed one,
which resets its sessions. The tester saw no quorum for 0.8 to 0.9 s, 3 times in 30 s, and no failed write. A fix needs the leader to send the revoked keys outside the log, and was not tried.
`AccessOrderKnownIssueTest.FollowerWithAHungDiskAcceptsARevokedMonitorKey` shows the cause.
