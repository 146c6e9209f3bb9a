# Bug 800: waits for healthy peers use up the Pings

**Found** by a tester of this release's speed changes. It was a regression of the [silent lazy ack](sparse-sessions.md#the-silent-lazy-ack), and was never released.

**Symptom.** A daemon called 60 peers, and followed each reply with a one-way message. For over 20 s afterwards, a paused peer was flagged after 0.95 to 1.42 s instead of 0.26 s.

**Cause.** Each one-way message starts a probe's wait, and the limit on Pings delays most of them. Their lazy acks had ended them. But a record of one byte answers no probe,
because it may have stayed unread since before the probe began. So these waits remained, and took their Pings before any later wait.

**Fix.** A `SHORT_ACK` that leaves no data in flight shows that the peer ran after the wait began, and ends it. It still does not answer a Ping.

**Test.** `ProbeLimitTest.ShortAckEndsAWaitThatTheLimitOnPingsHasDelayed` counts 20 needless Pings without the fix. The tester's script now measures 0.26 to 0.28 s.

**Cost.** None.
