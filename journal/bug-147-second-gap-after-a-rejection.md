# Bug 147: a client that also writes to a stuck replica can have a second gap (open)

Found by a fixer, a model, in the session simulator, after its bound on a healthy client's wait was tightened to P3's 1 s. It was not reproduced on real processes.

**Symptom.** In seed 80458, a client writes to a healthy and to a stuck replica in turn, beside 22 clients that retry writes to the stuck one. It gets a reply at 0.22 s, a rejection at 0.99 s,
and its next reply at 1.71 s. Six of a million seeds had a wait of over 1 s in any workload without overload.

**Cause.** By reading: a session whose last request was rejected queues for the inbox among the other rejected ones, and gets no pass. The library cannot know that its next request is for a healthy peer.

No fix was attempted. That queue is what keeps retries from starving the clients that get replies.

**Test.** `RejectedClientKnownIssueTest`, an expected failure. The random seeds of this workload keep their earlier, wider bound.
