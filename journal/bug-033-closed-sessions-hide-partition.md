# Bug 33: an application that closed its sessions hid a partition

**Found by** the testers of the cluster library and of client histories, both models.

**Symptom.** Daemons close a session after a timeout of 3 or 5 s. One host reaches no other, and the cluster stays healthy without end.

**Cause.** Each age in a `SessionStatus` restarts with the session, and a session that has not connected had 20 s.

**Fix.** A `PathHistory` for each incarnation of a peer adds up the silence, and the time without any confirmation, over sessions.
The agent samples once a second, and a whole session can lie between two samples, so it compares totals of handshakes, confirmations and
deliveries. The 20 s apply only to an incarnation that has never connected. A path that passes handshakes and no data is reported as
slow, which only stalls: a session that closes early cannot tell lost data from a slow handler.

**Tests.** `FaultsShowAlthoughTheApplicationClosesSessionsAfterATimeout`. A quarter of the simulator's random runs now close their sessions.

**Not covered.** Attempts more than 10 s apart. The neighbors' probes (bug 34) still show a host that nobody reaches.

**A regression, found by the tester of the detector, a model.** Sessions that were closed after 0.5 s without a flush never saw their delayed
confirmations, and made a healthy cluster `stalled`. A sample now counts only if a confirmation is due (`PathHistoryTest`).

**Open, from the same tester.** Sessions of under 1 s can miss the samples. With a timeout of 200 ms and a retry every 3 s, a cut between two hosts
stays hidden. The fix needs the totals of peers without a current session, which `list_sessions` omits.

**Also open.** The tester of the detector found that sessions of 1.2 s without a `flush` hide a cut for 17 to 46 s, since a sample in a session's first 500 ms
does not count. Sessions of 2 s show it in time.
