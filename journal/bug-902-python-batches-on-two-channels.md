# Bug 902: Python programs that exchange batches on different channels block in `send`

**Open.** Found by a tester, a model. It is the part of [bug 881](bug-881-python-programs-block-each-other-in-send.md) that the fix of bug 900 has brought back, and so a regression against release 0.5.0.

**Symptom.** One program sends on channel 0, and the other on channel 1. 300 sends take 2.8 s instead of 0.01 s, and five rounds take 29 s instead of 15.5 s. Nothing is lost.

**Cause,** by reading. `FairQueue::count_values` takes each event on a higher channel for an answer, so those raise no limit.

No fix was tried, and it has no test. The fix of bug 900 stays, because that bug made sends to a healthy peer fail in a plain loop of requests and replies.
