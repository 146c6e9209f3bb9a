# Bug 531: a client with one session never learned a later member list

Under release 0.4.0 a client heard every monitor, so one current member ended its use of a majority on stale disks. With [one session](one-monitor-session.md), it used that majority without end.

**Fix.** Such a majority has restarted, and serves only while it has not heard the current members. Its directory names the members that it has not heard since its start. A client asks each of those once, when it gets its first
directory, and so receives their lists. In a healthy cluster there is none, and the client opens no further session. While a monitor has been down since the others' start, each new client dials it for 3 s.

Asking every monitor was rejected: it would cost five times the handshakes, about five minutes of CPU time for 30,000 clients.

**What remains** is as in 0.4.0, and beyond the fault budget: the stale majority answers until that list arrives. A client cannot wait for it. With the same messages, those members may be down in a correct cluster, which must answer.

**Test.** `RequestRouterTest.ClientWithOneSessionLearnsTheLaterListOfAMemberThatItsMonitorHasNotHeard`.
