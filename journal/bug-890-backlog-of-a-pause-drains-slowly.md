# Bug 890: the backlog of a pause delays other senders for five times as long (open)

Found by a tester, a model. It is the cost that the fix of [bug 865](bug-865-stopped-peer-delays-send-wait.md) chose. After a pause of 6 s, another client's calls to the same worker waited for over 2 s during 25 s, against about 5 s before that fix.
With release 0.5.0, such a loop keeps the memory limits full without any pause.

**Cause.** The loop keeps its rate during the pause, and four fifths of it afterwards.

**Why it stays.** The library cannot tell whether the loop's thread has other peers. A faster drain takes the same time from those, and a paused peer must not stop their deliveries. No other fraction was tried.

**Test.** `SendWaitKnownIssueTest.BacklogOfAPauseDrainsWithinTwiceThePause` is the expected failure.
