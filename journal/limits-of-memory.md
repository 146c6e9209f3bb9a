# Limits of memory

Which of the narrowed promises on memory can be restored. These are arguments, except where a row links to runs.

| Limit | Verdict |
| --- | --- |
| Stuck daemons block healthy peers at three quarters of the send limit | Some such fraction is unavoidable. An accepted message may not be dropped, a daemon's session survives a pause of 30 s, and a peer can stop just after its message is accepted. So enough peers that stop in turn fill any limit |
| Beside stuck peers, the send limit can be exceeded by 49 MiB | [Three quarters, a hard limit and the channel rule exclude each other](isolation-bound.md#three-quarters) with the present maxima. A hard limit needs a lower fraction, which [was tried](#a-hard-send-limit) |
| Deferrals exceed the limit by what the running handlers send | A handler cannot wait, and its sizes are unknown before it runs. The alternative is to fail its forwards under plain overload, which [was built and undone](bug-067-deferred-forward-pauses-source.md) |
| Peers that stop in turn each cost a gap | A peer cannot be known as stuck before it has stopped, so each can take memory once. Windows bound what each takes |
| One unconfirmed plain message fills its sender's queue | A notice returns every plain message from the first unconfirmed one on, so the sender must keep them, and its memory is bounded. Calls are freed out of order |
| A pause can reset a client's session | Clients are not bounded in number, and their accepted replies may not be dropped silently. So either the session ends, or paused clients can fill the limit. Evicting later is [open](bug-081-evictions-under-congestion.md) |
| A source that forwards to a stuck peer is paused | Its next target is unknown, so it is either paused or refused. Refusing only sources with other targets is [open](bug-067-deferred-forward-pauses-source.md) |
| A replica whose workers hang costs 10 s or more | For the first second, it cannot be told from a group commit. The bound is [now 1.5 s](bug-065-paused-replica-fills-inbox.md) |
| The guaranteed share is for small messages | A share for one maximum-size message of each of 200 peers would be 12.5 GiB on one channel |
| A `send` waits behind the deferred messages of its channel | [The order of a channel requires it](bug-068-send-starves-behind-deferrals.md#why-the-remainder-stays) |
| A lossy link evicts healthy clients while memory is short | A client that loses two retransmissions is silent for over 0.6 s, as is one that is cut off. The daemon has seen the same in both cases, and the second must free its memory within 1 s |
| A client with writes for a stuck and a healthy replica can have a second gap | Its next request needs inbox memory before the daemon can see its target. Until then it equals the retries of the other rejected clients, so no order of their turns serves it first in every run |

## A second reading

Another model read these arguments against the code, for the rows of the known issues.

| Row | Result |
| --- | --- |
| A `send` behind deferred messages; evictions on a lossy link; the second gap | The arguments hold. They became limits in the manual of 0.5.0, and are [known issues](../docs/known-issues.md) again |
| A forward to a stuck peer | Holds for a message that may not fail. A call may, and is the remedy. Now in the manual |
| Many readers | A limit of the interface: their replies may not be dropped, none of them is stuck, and any further request may have a reply of the maximum size. So dispatch stops, or replies fail. Now in the manual |
| A replica whose workers hang | Only its first second is proven. It stays a known issue |
| Deferred replies to paused daemons that hold the inbox | Not proven: it follows from the promise that a request stays unconfirmed until its reply is accepted, and that promise could change. It stays |
| Small payloads that keep pages; a large reset notice without memory; a path that lengthens during a replay; Python servers with many replies | Each has a part that is a limit, and a part that is only not built. They stay |

## A hard send limit

The attempt removed the two rules that let a message pass its watermark beside stuck peers. `SendLimitKnownIssueTest.HoldsBesideStuckPeers` then met its bound, and all four cases of
`ThreeQuartersTest.StuckPeersBelowItLeaveOneMessageForEachChannel` failed. With a limit of 1,024 MiB, a healthy peer's maximum-size message is refused once stuck peers hold:

| Channel maxima | Today | With a hard limit |
| --- | ---: | ---: |
| The defaults | 768 MiB | 740 MiB |
| 448 MiB on channel 0 | 768 MiB | 530 MiB |
| 113 MiB on channels 0 to 3 | 768 MiB | 538 MiB |

It was not merged. It weakens P3's three quarters to gain a limit that running handlers could still exceed. Both cannot hold with the default maxima: one message of each channel needs 272 MiB, and a quarter is 256 MiB.

## Reserved replies

A call that declares `max_reply_bytes` could wait for its reply's memory before its dispatch, so that many readers could not fill the send limit. It is not built.

| Place of the reservation | Problem |
| --- | --- |
| The request's credit | It changes a message's cost, which both sides must agree on, also for messages that were accepted before the session connected. It needs the sweep of a million seeds |
| The inbox, at the dispatch | Undispatched requests can fill the inbox while they wait for it: a deadlock |
| A third budget, at the dispatch | No deadlock, and the smallest change. But it adds a set of rules and removes none, because calls without a declaration must keep working |
| A size learned from earlier replies | It misses the first burst, which is the case of `BacklogKnownIssueTest.ManyReadersThatKeepUpStopNoWrite` |

None of them ends a known issue for a program that does not change. A program that can declare its replies' sizes can also bound them in flight, which is today's remedy. So it stays unbuilt.

## Review

A model that wrote none of the arguments in the first table looked for a counterexample to each.

| Limit | Verdict |
| --- | --- |
| Stuck daemons; peers that stop in turn; the guaranteed share | They hold whenever one message can exceed the limit divided by the peers. They show that some fraction exists, not that it is three quarters |
| The excess of 49 MiB | A choice, not a limit. By the same arithmetic, a fraction of 70% would allow a hard limit |
| Deferrals of running handlers | It holds for programs that declare no sizes |
| One unconfirmed plain message | It follows from the notice's contract, which lets a sender repeat a channel without a gap. It is no limit of memory |
| A client's pause; a lossy link; the second gap | They hold. In each, the daemon has seen the same in two runs that need different decisions within 1 s |
| A source that forwards to a stuck peer | It holds as a choice between two costs |
| Hung workers cost 10 s | Not proved. The argument covers only the first second, so this stays a known issue |
| A `send` behind deferred messages | It holds for the arrival, but not for the return of `send`. A withdrawn call could keep its number and travel as an empty message, as a call that a tenant's limit rejects already uses a number without a dispatch. `send` would still wait behind a full backlog, so that is not worth a change of the protocol |
