# Bug 892: a stall of 1 s at the start of a burst queued seven minutes of work

Found by a tester, a model. A regression from the second fix of [bug 851](bug-851-send-wait-deadlocks-with-a-batch.md), in no release.

**Cause.** Beside prompt calls, the last delay is short and the window is updated often. So the limit grew fourfold every 150 ms, up to the memory limits.

**Fix.** At a later burst's start, the first raise waits for at least 0.7 s, and each further one for 0.45 s. That growth goes from 256 to 16,384 messages, and the ordinary rule follows.
The tester's script queues 3 s of work instead of 390 to 430 s.

**Cost.** The part of a batch beyond 16,384 messages arrives at the ordinary rate. A stall of several seconds at a burst's start still queues that many.

**Test.** `SendWaitTest.StallAtTheStartOfALaterBurstQueuesABoundedCount` fails without the fix.
