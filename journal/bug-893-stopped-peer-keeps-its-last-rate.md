# Bug 893: a slow peer that dies keeps its sender slow (open)

Found by a tester, a model. It is a remainder of [bug 865](bug-865-stopped-peer-delays-send-wait.md), and release 0.5.0 does not have it.

**Symptom.** A thread sends to two peers. One needs 50 ms for each message, and is then killed. The thread stays at about 20 to 30 messages a second, so the healthy peer falls behind its source of 1,000.

**Cause.** A sender that was waiting keeps the peer's last rate while that peer is stopped.

**Why it stays.** The sender cannot tell a peer that has died from one that will continue at that rate. Without a limit, the second gets the minutes of work of [bug 889](bug-889-pause-removes-the-limit-of-shared-loops.md). A limit that grows after some seconds was not tried.

**Test.** `SendWaitKnownIssueTest.SlowPeerThatHasStoppedNoLongerSlowsItsSender` is the expected failure.
