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

**A second trigger,** from the tester of access, a model: such a follower also accepted a process with a monitor's revoked key as that monitor, and reported its incarnation to the
renewed one, which reset its sessions. The tester saw no quorum for 0.8 to 0.9 s, 3 times in 30 s. It also answered `GetStatus` and obeyed `monitor recover` for a revoked key, because
no leader takes part in those.

Monitors now exchange the revoked keys outside the log. Each announcement has a digest of the sender's set, a member with another digest requests the set, and the transport refuses
the union. That works with a hung disk, during a sync, on an empty disk without a quorum, and in the state `failed`. Two designs were rejected on paper. Keys from the leader alone
miss the cases without one. Pushing the set at each change sends up to 1 MiB to each peer for each revocation.

The tests are `AccessOrderTest.FollowerWithAHungDiskRefusesARevokedMonitorKey`, which was the expected failure, `EmptyMonitorWithoutAQuorumLearnsARevocationAfterALostReply`,
`FailedMonitorLearnsARevocation` and `NonmemberCannotRevokeAKey`. It costs 10 bytes in each announcement.

**What no fix can cover.** A monitor that has received no message from an informed member since the revocation has the same inputs as if there had been none. Waiting for such a
message before it accepts any monitor would prevent every start without a quorum. A follower of an earlier release sends no keys.
Since bug 194, its credentials or an administrator can also inform it, and `test_monitor_that_missed_a_revocation_refuses_the_certificate` passes.
