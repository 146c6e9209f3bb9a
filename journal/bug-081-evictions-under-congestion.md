# Bug 81: healthy clients are evicted (partly open)

Found by the tester of overload, a model: a saturated link with a short queue evicted 6 to 48 of 100 clients in 25 s.

**Fixed: an eviction in the step that reads the client's answer.** A `PONG` ran the eviction check before its record had ended the peer's unanswered time. Seed 7558 of an intermediate version showed it,
with the symptom of the undiagnosed seed 765710, which was not replayed on its own commit. `PeerLiveness::handle_pong` now ends that time.
The test is `MemoryBudgetTest.PongEndsTheUnansweredTimeBeforeItsRecordIsCounted`.

**Open: congestion.** Two retransmission timeouts look like a partition, which must cost at most 1 s, so `TCP_INFO` cannot decide it.

**The attempt, not kept.** A client was evicted only while the accounts without progress for 500 ms, or without a connection, held a part of the limit together. With 1/4, 30,000 seeds
passed. But the simulator's saturated link still evicted clients with 1/8, 3/16, 1/4 and 3/8. The tester's script was not run. A next step is to count the clients that answer again after a missed
probe, and to wait longer for silent ones while that count shows a lossy link.

`CongestionKnownIssueTest` is its expected failure.
