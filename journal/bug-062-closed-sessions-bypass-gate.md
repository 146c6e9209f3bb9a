# Bug 62: requests of closed sessions bypassed the send limit

Found by the tester of overload, a model: clients that closed their session after each timeout made the primary queue 6 GiB in 13 s.

**Cause.** `Peer::take_event` dispatched an ended session's messages without the deferral gate.

**Fix.** They are discarded, like those of a paused channel. They are unconfirmed, so the sender's notice lists them.

**Test.** `SendLimitTest.HoldsForClientsThatCloseTheirSessions`. The script peaks at 784 MiB.

**Cost.** At the send limit, a message that is sent just before `close`, without `flush`, is returned instead of dispatched.
