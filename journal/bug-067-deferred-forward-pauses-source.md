# Bug 67: a deferred forward to a stuck peer stops its source's channel (open)

Recorded in [isolation-bound.md](isolation-bound.md), and measured at up to 19 s in recorded histories.

**Cause.** `send_or_defer` pauses the source's channel until the target accepts the message.

**The attempt, undone.** The pause ended after a stall of 250 ms, as for calls. The tester of sessions, a model, showed that this pause is the only backpressure on a forwarder's source.
A sink that took 400 ms for a message caused 59,910 `unavailable`, and one pause of 4 s beside 8 sources up to 5,380. Release 0.3.0 had none. That was worse than the bug.

**What is left to try.** The library cannot know a later message's target before it runs the handler, so any fix either runs out of memory or fails some forwards.
A compromise ends the pause only for a stuck target and a backlog under 1/32 of the limit, and never answers `unavailable` to a source that it could pause instead.
The source's plain messages would still stop after one window, because they are confirmed in order.

**Test.** `BlockedForwardKnownIssueTest`, an expected failure. `call_or_defer` does not have the bug.
