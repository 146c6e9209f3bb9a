# Bug 678: `shutdown` dispatched the whole backlog of an ended session

Found by a tester of 0.5.0. A sender with 10,000 queued messages shut down, and the receiver's `shutdown` then ran `on_message` for 20 s.

**Cause.** A shutdown discarded only the current session's messages. Those of an ended session precede its reset notice, for which the shutdown waits.

**Fix.** It discards those too, as a fence does. They are unconfirmed, so their sender's notice lists them. No cost.

**Test.** `ShutdownTest.BacklogOfAnEndedSessionIsNotDispatched`.
