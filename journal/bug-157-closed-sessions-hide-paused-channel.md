# Bug 157: closed sessions hid a worker that hung behind `pause_delivery`

**Found by** the tester of the core, a model. It combines bugs [33](bug-033-closed-sessions-hide-partition.md) and 35.

**Symptom.** A daemon copies messages to a hung worker's queue, and pauses a session once 8 wait. Its client closes each session after a flush timeout of 5 s.
The cluster stayed healthy for all 40 s.

**Cause.** The dispatched messages are confirmed, and a reset discards the others. So each session's `delivery_stall` ended at 5 s, and `EndedSessionTracker` saw an empty inbox.

**Fix.** `PausedChannelTracker` continues the wait of a peer's channel over its sessions, while each new one is blocked by its first message. `SessionStatus` has
`blocked_channels`, `progressed_channels` and `blocked_age` for it. A session that delivers more, a `resume_delivery` on the first or the last ended session,
or 10 s without a blocked session end the wait.

Rejected on paper, as false stalls:

| Option | Healthy daemon that it stalls |
| --- | --- |
| Age an ended session until its `resume_delivery` | One that forgets its sessions in `on_reset` |
| Add up the waits of all paused sessions | One whose worker drains its queue between a client's bursts |

**Tests.** `PausedChannelStallsItsReceiverAlthoughEachSessionIsClosed` failed before. `PausedChannelTrackerTest` covers what ends a wait.

**Cost.** One more `get_status` for each close, and one more `list_sessions` a second while a wait exists. A daemon can stay `stalled` for 10 s after the last blocked session.
A daemon that pauses every session at its first message looks hung to this rule, if a peer keeps closing before the resume and the daemon never resumes an ended session.

**Limits.** A peer that retries less often than every 10 s begins a new wait each time. A session that delivers two messages before its pause counts as progress.

**A regression.** The tester of this fix, a model, showed a healthy daemon as `stalled`: it paused for 100 ms after each message, and every 5 s a client closed 10 ms into such a pause. Each block counted as the 5 s
before it. A session now counts only from a `blocked_age` of 100 ms, which takes about 350 ms because ages are sampled. `SessionsThatEndDuringAShortPauseAreNoStall` failed before, the fixture's other sessions now
stay blocked that long, and both testers' scripts pass. In exchange, a peer that closes sooner hides a hung worker again.

That tester also found a third limit, which is not fixed: if the closing client restarts each time, an idle session of the same certificate that once made progress ends the wait.

`PausedChannelKnownIssueTest` has an expected failure for each limit and for the false stall. They drive the tracker without a worker, so a fix that needs a new signal from the worker must add it to them.

Each gap between sessions counts for at most 5 s. So with retries every 9 s, a later tester, a model, saw the stall only after 18.7 s, not within 15 s.

## Release 0.5.0: a pause has an owner

The tracker guessed from the peer's behavior whether the application still waited for something, and each of its five limits was a peer that behaved
differently. Only the application knows. So a pause now counts for as long as the application can still end it, and `PausedChannelTracker` is gone with its five constants.

| Option | Result |
| --- | --- |
| `pause_delivery` returns a token whose destructor resumes | Rejected. Every existing call discards the result, and would silently stop pausing |
| The same, but a discarded token keeps the pause until the session ends | Rejected. Existing programs would silently lose the detection of this bug |
| Remove both functions in favor of a token | Rejected. It breaks programs that use no cluster, and gain nothing |
| A new function returns the token, and the session's handles own the pause of `pause_delivery` | Chosen |

`acquire_pause` returns a `DeliveryPause`. The manual of 0.4.0 already told programs to resume ended sessions, so those keep a handle until their worker continues,
and need no change. One that forgets its sessions in `on_reset`, which was the objection above, thereby ends the pause.
The messenger lists such sessions through weak pointers, and they age as in [bug 199](bug-199-backlog-shows-as-stall.md).

**Two more holes, found on the way.** A large message gets no credit behind a pause, so it never reached the inbox and never counted. And ended sessions counted only
after a close or a timeout, not after the peer's restart or eviction. Both count now.

**Cost.** A program that keeps a handle to an ended, paused session and never resumes it is `stalled` until it drops that handle, like one that leaks a `DeferredConfirmation`.
One that keeps no handle, and resumes by the peer's name, hides its hung worker from the end of the session on. `acquire_pause` avoids both.

**Tests.** `PauseOwnerTest` replaces the five expected failures, for both kinds of owner. `MessageForWhichAPauseWithholdsTheCreditIsAStall`.
