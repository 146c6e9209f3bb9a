# An overloaded link stays full of dials and address probes

**Open.** Found by further seeds of the reproduction of [bug 773](bug-773-overloaded-link-never-reconnects.md), of which it is the rest.

**Symptom.** With about three packets a second for each connection, or fewer, sessions can need 50 s to reconnect, or do not reconnect while the load lasts.

**Cause.** Only established sessions yield to a long queue. Address probes even become more frequent there, and without them one failing seed reconnects in 2.2 s. [congested-paths.md](congested-paths.md#what-remains) has the evidence, and what was tried.

**Test.** `OverloadedLinkKnownIssueTest.LinkWithVeryFewPacketsForEachConnectionKeepsItsSessions` has a far slower link, because the session simulator has no address probes, no TCP acknowledgement packets
and no repeated SYNs. `seqlink bench workloads/overloaded-link.toml --seed 2` shows it with real processes.
