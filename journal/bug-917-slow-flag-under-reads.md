# Bug 917: a daemon that only a client calls was flagged late

**How it showed.** Twelve daemons serve one client and do not call each other. A paused one was flagged after 0.8 to 2.6 s. The manual promises 0.4 s.

**Cause.** A client's report is no evidence, so the leader has daemons probe the suspect. A daemon that sends no requests keeps its initial probe timeout of 600 ms, and so did the cluster's median.

**Fix.** The client's report carries its own probe timeout. During the inquiry, that stands in for each daemon that has measured none. The idle peers then count as too slow, so the leader also asks the suspect's neighbors, with that timeout.
A client can move the median only between 100 and 600 ms, and the evidence still comes from daemons. Ten pauses in a row were flagged after 255 to 345 ms; release 0.5.1 took 819 to 1,033 ms beside it.

**A first version** used the client's timeout only if no daemon had measured one. From the third pause on, it took 1 to 3.5 s. Probably one daemon's probe had met the end of an earlier pause, and that one sample was then the median.

**Test.** `UnresponsiveTest.InitialTimeoutsOfIdleDaemonsDoNotDelayTheFlagForAClient`.
