# An overloaded link stays full of dials and address probes

**Open.** Found by further seeds of the reproduction of [bug 773](bug-773-overloaded-link-never-reconnects.md), of which it is the rest.

The figures here were measured while every congested connection was limited. That [was undone](bug-794-longer-path-throttles-a-busy-session.md), so the sessions fill such a link again too.

**Symptom.** With about three packets a second for each connection, or fewer, sessions can need 50 s to reconnect, or do not reconnect while the load lasts.

**Cause.** Only established sessions yield to a long queue. Address probes even become more frequent there, and without them one failing seed reconnects in 2.2 s. [congested-paths.md](congested-paths.md#what-remains) has the evidence, and what was tried.

**Failed attempt.** A path counted as congested if the last probe's connect and the session both showed 300 ms more than the shortest connect to that host. An address that had not failed was then probed
once in 32 queueing delays, at most 30 s apart. Timeouts still counted, because `FaultOfASlowPathMarksDownOnlyAfterManyRoundTrips` requires a blocked address behind a queue to be marked down.
The attempt was not merged: it changes the detector's evidence, and did not end the collapse. One run each:

| `overloaded-link.toml` | Longest reconnect before, s | With the attempt, s |
| --- | --- | --- |
| Seed 2 | 53 and 49, but 3.1 in a later run | 3.0 |
| Seed 3, MTU 9,000 | 47, and never recovered | 34, and recovered |

Its first version exempted every peer that the leader asks about. At 1,000 packets a second, a log of the probes showed that those were most of them: the slow host got about 50 probes a second instead of 15.
A query makes up to 16 more peers observed by each daemon, and each is probed every 2 s. The second version exempted only queries about an address, and not those for missing statuses.
Its probes were not logged, so which kind of query remains is not known. Failed addresses and neighbors were still probed without a delay.

**Test.** `OverloadedLinkKnownIssueTest.LinkWithVeryFewPacketsForEachConnectionKeepsItsSessions` has a far slower link, because the session simulator has no address probes, no TCP acknowledgement packets
and no repeated SYNs. `seqlink bench workloads/overloaded-link.toml --seed 2` shows it with real processes in some runs, and seed 3 with `mtu = 9000` in all three.
