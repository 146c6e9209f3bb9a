# Bug 65: requests that waited for paused replicas filled the inbox

Recorded in [isolation-bound.md](isolation-bound.md). The tester of overload, a model, showed it with one replica and the default limits: healthy writes waited 14 s.

**Cause.** A request stays in the inbox until its accepted call ends, and nothing ended that call before its timeout.

**Fix.** While a sender waits for that inbox, the call to a silent or paused peer ends with `outcome_unknown`, and the primary rejects the request. Idle daemons are probed
while senders wait, and a peer that is already silent holds no active memory.

**A regression on the way.** The first version used the ordinary stuck timeout. The tester of sessions, a model, showed that a replica with a group commit of 1 s then lost 840 of 1,172 replies.
A peer that runs and takes messages now has 10 s, so one whose workers hang can block the inbox for that long, and for longer if it has under 16 small calls.

**Tests.** `PausedReplicasTest`, with the four restored cases, and the restored seeds with unequal limits, of which 6 in 20,000 failed before.

**Cost.** A call can end before its timeout. A call with a source takes one more lock, and its source one allocation.

**Two open cases.** The simulator reproduces both. A fix for each passed its scripted test, but was built with the second attempt at [bug 67](bug-067-deferred-forward-pauses-source.md), and is not merged.

- A replica whose workers hang. The fix gave it 1.5 s, or twice its longest recent stall, whatever its number of calls. For the first second, it looks like the group commit above.
- Paused daemons whose deferred replies hold their requests in the inbox. The fix released those requests while another sender waited.

Neither was built again. The first still misses P3's 1 s, and ends calls to a replica that stalls for 2 s. The second breaks the promise of `reply` that the request stays unconfirmed meanwhile.
`PausedReplicasKnownIssueTest` has an expected failure for each.
