# Bug 81: healthy clients are evicted (partly open)

Found by the tester of overload, a model: a saturated link with a short queue evicted 6 to 48 of 100 clients in 25 s.

**Fixed: an eviction in the step that reads the client's answer.** A `PONG` ran the eviction check before its record had ended the peer's unanswered time. Seed 7558 of an intermediate version showed it,
with the symptom of the undiagnosed seed 765710, which was not replayed on its own commit. `PeerLiveness::handle_pong` now ends that time.
The test is `MemoryBudgetTest.PongEndsTheUnansweredTimeBeforeItsRecordIsCounted`.

**Congestion.** Two retransmission timeouts look like a partition, which must cost at most 1 s, so one connection's `TCP_INFO` cannot decide it.

**The first attempt, not kept.** A client was evicted only while the accounts without progress for 500 ms, or without a connection, held a part of the limit together. With 1/4, 30,000 seeds
passed. But the simulator's saturated link still evicted clients with 1/8, 3/16, 1/4 and 3/8. The tester's script was not run.

## The second attempt, undone: other connections are the evidence

It is commit cf1f44b7.

While send memory is under pressure, each tick samples the connection of a client that is late. It *waits for the network* if TCP has unacknowledged bytes and the peer's window is open.
One that has made no progress for about 200 ms and then continues is a *recovery*. While three recoveries are recent, the link counts as lossy, and a client's timeout starts only when it has stopped waiting for the network.
A paused client's kernel acknowledges its bytes or closes the window, so it neither gives evidence nor is spared. After a partition, nothing recovers.

Evictions in 10 s of the simulator, with 60 clients on a link with a queue of 50 ms, for four seeds:

| Version | Evictions |
| --- | --- |
| Before | 99, 83, 90, 90 |
| A recovery counts for 750 ms, or twice its stall, because TCP doubles its timeout. The client is spared while it waits | 35, 11, 13, 5 |
| The stall is compared with the lowest round trip, not the smoothed one | 5, 11, 13, 5 |
| The client gets a whole timeout after its wait | 0, 0, 0, 0 |

Retransmission counts were rejected as the evidence. A drop in the sender's own queue, as in the tester's script, is not counted as one, and a network with 1% of random loss has them all the time.

The tester's script had 0, 1 and 53 evictions before, and none in two runs with it. The CPUs were over 85% busy in all five.

It was incomplete. If all connections stall together and fewer than three continue within 0.5 s, the daemon has seen almost the same as in a partition, and evicts.
With queues of 50 and 100 ms and 30 clients, 6 of 16 runs still had evictions, and with 100 clients 9 of 16, at most 28 in a run against up to 215.

**It was undone for [bug 847](bug-847-lossy-clients-delay-evictions.md).** The evidence cannot tell a lossy link of the daemon from lossy links of some clients. Beside those, clients that were cut off stopped every dispatch for 7 s.

A spared client must not keep others waiting. So a third attempt would need to treat its backlog like a stuck daemon's, which leaves the gate open, and to bound what such clients hold.
`CongestionKnownIssueTest` is the expected failure.
