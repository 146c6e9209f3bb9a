# A paced replay never ended on a lossy path

**Found by** the tester of the network, a model.

**Symptom.** After a cut of 7 s on a path with 3% loss, 414 to 1,389 of 2,000 messages a second arrived, ever later.

**Cause.** Every loss counted as congestion, so the shared window stayed at 16 KiB, and new messages were paced too.

**Fix.** The window has a minimum, which also sets each batch's. It doubles each second while the replay writes under 1.25 times the new bytes, or while the last doubling raised the throughput, if
most late batches had a retransmission. Otherwise it decays. The script now has 2,799 messages a second, up to 8.5 s late. Loss and a raised round trip were not used to tell congestion, because a shallow queue has only the first.

**Failed attempt.** Without the condition on retransmissions, the many senders of one slow downlink all raised their batches. Its queue reached 5 s, and 8 cases of `ReplayTest` failed.

**Test.** `ReplayProgressTest.RandomLossOnAnIdleLinkDoesNotKeepTheBacklogGrowing`.

**Cost.** On a shallow queue whose steady load is above 80%, pacing ends after some seconds. Without new messages, a backlog on a lossy path still drains slowly.
