# Bug 67: a deferred forward to a stuck peer stops its source's channel (open)

Recorded in [isolation-bound.md](isolation-bound.md), and measured at up to 19 s in recorded histories.

**Cause.** `send_or_defer` pauses the source's channel until the target accepts the message.

**The attempt, undone.** The pause ended after a stall of 250 ms, as for calls. The tester of sessions, a model, showed that this pause is the only backpressure on a forwarder's source.
A sink that took 400 ms for a message caused 59,910 `unavailable`, and one pause of 4 s beside 8 sources up to 5,380. Release 0.3.0 had none. That was worse than the bug.

**A second attempt, built and not merged.** The library cannot know a later message's target before it runs the handler. So with finite memory, a source must either stay paused or have
forwards refused. In this attempt, its history decides:

- Once the target is stuck, a forward releases its source's pause and its confirmation, while under 343 MiB of the send limit is in use. The confirmation has to end too, because plain
  messages are confirmed in order.
- Above that, a source whose messages of the last 10 s went to that target alone stays paused. Any other, also a fan-out, continues and gets `unavailable` while memory is short.
- When the target runs again, its sources continue at half of its rate until the backlog has drained.

In scripted simulations, healthy messages then waited at most 1 s beside a paused, partitioned or non-reading target. Both triggers that ended the first attempt had no `unavailable`,
in one run each. The audit's `cluster`, `detection`, `overload` and `replication` passed on seed 1.

One random seed in five was made to forward with `send_or_defer`. Those seeds found:

| Seeds | Cause | State |
| --- | --- | --- |
| 645, 6555, 11620 | Many sources of maximum-size messages filled the limit for one daemon before it was stuck: gaps of 1.15 to 1.5 s | Passed once a full backlog refused forwards after a missed probe |
| 79805 | Released forwards never counted against a source that could wait, and grew until every deferral failed | Passed once at most 1/8 of the limit was left out |
| 98880 | The forwards for two stopped replicas seemed to hold three quarters of the limit | Passed with that bound and with P3's exception, which were added together |
| 201745, 446070 | With 24 sources of maximum-size forwards and three replicas to stop, a healthy client waits 1.15 s. Not diagnosed | **Open, and the reason that it is not merged** |

The last sweep ended after 700,000 seeds. Its third failure, seed 430813, is a `session_timeout` that also occurs without this change.

The attempt was later carried further, and failed its gate again: the sweep of a million seeds failed at seed 757596. The audit's `replication` and `overload` also failed, but on a
machine with a load average of 543, which decides nothing. The code was not kept.

**A third attempt, built and not merged: a budget, and no refusals.** Once the target was stuck, a forward ended its source's pause while under 1/8 of the send limit was deferred and memory was not short.
In `BlockedForwardTest`, with 200 messages of 16 KiB and limits of 1 MiB, the forwarder dispatched 10 instead of 6, and then paused for the rest of the 5 s. The source's confirmations stayed at 5 in both,
because plain messages are confirmed in order. So the expected failure's one further dispatch would be met, but the channel still stops. It also breaks the promise of `send_or_defer` that the channel is paused meanwhile.

No budget can do better. A source that sends r bytes a second to the stuck target needs 30 r bytes for a pause of 30 s, and the library learns a message's target only by dispatching it.

**Test.** `BlockedForwardKnownIssueTest`, an expected failure. `call_or_defer` does not have the bug.
