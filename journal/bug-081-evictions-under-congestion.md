# Bug 81: healthy clients are evicted (partly open)

Found by the tester of overload, a model: a saturated link with a short queue evicted 6 to 48 of 100 clients in 25 s.

**Fixed: an eviction in the step that reads the client's answer.** A `PONG` ran the eviction check before its record had ended the peer's unanswered time. Seed 7558 of an intermediate version showed it,
with the symptom of the undiagnosed seed 765710, which was not replayed on its own commit. `PeerLiveness::handle_pong` now ends that time.
The test is `MemoryBudgetTest.PongEndsTheUnansweredTimeBeforeItsRecordIsCounted`.

**Open, and not attempted: congestion.** Two retransmission timeouts look like a partition, which must cost at most 1 s, so `TCP_INFO` cannot decide it.
A next step is to evict only once stalled accounts together hold a large part of the limit, such as 1/8, or a worker waits for that client.

`CongestionKnownIssueTest` is its expected failure.
