# Bug 737: sessions on an overloaded link reconnect without a fault

**Open. Found by** [restoring a check](restored-checks-0.5.1.md) that 0d0109f4 had relaxed.

**Symptom.** In the session simulator, a daemon's uplink carries two thirds of what it offers to 23 peers. After 20 s without a fault, one or two sessions are disconnected on 5 of the seeds 1 to 16.
No message is lost, and no session is reset.

**Cause,** as that commit's author gave it; it was not traced again. A session has seconds of the link's time in flight before it has enough messages for admission to take a sample. The link's queue then outlasts the connection's timeout.

**No fix was tried.** It needs a limit for the bytes that all sessions of a process have in flight before their first samples.

**Test.** `OverloadedLinkKnownIssueTest.AdmissionKeepsEverySessionConnected` is an expected failure.
