# Bug 673: one-way messages made `is_slow` wrong in both directions

**Found by** a tester of 0.5.0, a model.

**Symptom.** With two unanswered plain messages a second from each peer, a daemon that answered in 0.1 ms was flagged. If all sent them, one that was 20 times as slow was not.

**Cause.** A timed request ended when as many messages had arrived as had been sent. Each one-way message shifted that to the reply of a later call.

**Fix.** `CallTimer` times a call by its own reply. A witness compares calls only with calls.

An application that uses plain messages both as requests and one-way still has this fault, because nothing links a plain answer to its request. Taking the confirmation as that link was rejected on paper:
a worker that confirms before it answers would look fast whenever requests overlap.

No rule can be right in every case. With a send every 10 ms, one unanswered message and answers after 0.1 ms give the sender the same events as answers that all take 10.1 ms.
A partial fix is untried: time an answer from the latest send, while answers follow sends closely and the count of unanswered messages keeps growing.

**Tests.** `CallTimingTest.OneWayMessagesDoNotChangeTheResponseTime` and `SlowPeersTest.CallsAreComparedWithCallsAndAnUnansweredOneCounts`. `ProbeKnownIssueTest` has the expected failure for plain requests.

**Cost.** A comparison for each request and reply, and 64 bytes for each peer.
