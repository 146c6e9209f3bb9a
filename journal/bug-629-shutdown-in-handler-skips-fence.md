# Bug 629: after `shutdown` in a handler, `is_fenced` stayed false

Found by a tester of 0.5.0. A daemon shut down in a task, its client was then blocklisted, and a worker still applied that client's request.

**Cause.** The shutdown fenced the clients after it had joined the threads. In a handler it cannot join them, and returned before that step.

**Fix.** The first step of a shutdown sets one flag, `MapEpochSource::stop_following`, which `is_fenced` reads. A `ClusterMember` sets it before it
ends its sessions with the monitors. Moving `fence_all_clients` to the start was rejected: it would reset the sessions with `fence_missed` in place of `shutdown`.

The flag alone was wrong: a worker could drop and confirm a request before the shutdown had reset its session. So a true result first closes the session, as in
[bug 707](bug-707-revocation-confirms-dropped-messages.md). In a forked child, which learns of no fence either, `is_fenced` is true too.

**Cost.** One atomic load in `is_fenced`. A handler that still runs during the shutdown now sees its client fenced too.

**Test.** `FencingTest.ShutdownInAHandlerFencesTheRequestsOfClientsAtOnce`.
