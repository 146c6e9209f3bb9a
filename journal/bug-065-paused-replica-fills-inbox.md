# Bug 65: requests that waited for paused replicas filled the inbox

Recorded in [isolation-bound.md](isolation-bound.md). The tester of overload, a model, showed it with one replica and the default limits: healthy writes waited 14 s.

**Cause.** A request stays in the inbox until its accepted call ends, and nothing ended that call before its timeout.

**Fix.** While a sender waits for that inbox, the call to a silent or paused peer ends with `outcome_unknown`, and the primary rejects the request. Idle daemons are probed
while senders wait, and a peer that is already silent holds no active memory.

**A regression on the way.** The first version used the ordinary stuck timeout. The tester of sessions, a model, showed that a replica with a group commit of 1 s then lost 840 of 1,172 replies.
A peer that runs and takes messages then got 10 s, so one whose workers hung blocked the inbox for that long, and indefinitely if it had under 16 small calls.

**Tests.** `PausedReplicasTest`, with the four restored cases, and the restored seeds with unequal limits, of which 6 in 20,000 failed before.

**Cost.** A call can end before its timeout. A call with a source takes one more lock, and its source one allocation.

## Deferred replies to paused daemons

**Cause.** A deferred reply keeps its request unreleased, and pauses its channel. So the inbox held that request, and the undispatched ones behind it, until the daemon continued.
A client is evicted in that state, but a daemon cannot be.

**Fix.** Once the daemon is stuck and another sender waits for the inbox:

- A request that the application has confirmed counts only as an empty message. The library holds no payload of it by then, and a reply that shares the payload counts in the send limit. The sender still gets no ack.
- Undispatched messages behind a pause are dropped with the connection, and the daemon replays them. A peer of release 0.5.0 does that too, because its `RESUME` is unchanged.

| Rejected | Reason |
| --- | --- |
| Releasing the request, which was built first | It breaks the promise of `reply` that the request stays unconfirmed |
| Freeing the payload's memory at every confirmation (not built) | That memory is what the inbox's delay limit measures. Without it, each of 3,000 overloading sources could defer a large forward |
| Dropping the messages of every paused source (not built) | Under overload, it would transmit healthy peers' writes twice |

**Tests.** `DeferredReplyTest`, for a paused, partitioned and non-reading daemon, and `StuckInboxTest.RequestsWithDeferredRepliesMakeRoomForOthers`. Each fails without the fix.

**Cost.** A daemon that runs but reads no replies can lose its connection once, and then transmits those requests again.

## A replica whose workers hang

**Cause.** The 10 s above. Also, a channel with under 16 small calls borrows no memory, so nothing measured its stall.

**Fix.** `CallStallTimer` measures the time without a confirmation on each channel that has calls with sources. After 1.5 s, or twice the replica's last stall up to 10 s, those calls end as for a paused peer:
only while a sender waits for the inbox, and only if their sources hold more than the standing bytes. The transmission of a large call does not count.

**Tests.** `HungReplicaTest`, and `StuckInboxTest.FewSmallCallsToAReplicaWhoseWorkersHangEnd`. With 20 clients that write to the hung replica, a healthy write waits at most 1.55 s. Its call has no timeout, so before it waited until the hang ended.
The simulator's check of the cause of `outcome_unknown` follows the new timeout.

**Cost.** If a replica that was prompt stalls for over 1.5 s while its requests fill the inbox, those calls end with `outcome_unknown`. A stall is remembered for up to four times its length, so one of 2 s in every 10 s ends calls each time. The simulator checks the 1.5 s and the calls' ages, and scripted tests the longer timeout.

The first version caused [bug 832](bug-832-long-poll-ends-healthy-calls.md).

**Open: the first gap is 1.5 s, not 1 s.** Twenty requests precede the healthy one, and the inbox holds twelve, so some call must end before it is admitted. Until 1 s has passed, the primary has seen the same as in
`PausedReplicasTest.CallsToAReplicaThatAnswersOnceASecondGetTheirReplies`, where no call may end. After a recent stall of 3 s, the gap was 4.8 s. A new session with the replica starts a new timer.
`HungReplicaKnownIssueTest` is the expected failure.
