# Bug 33: an application that closed its sessions hid a partition

**Found by** the testers of the cluster library and of client histories, both models.

**Symptom.** Daemons close a session after a timeout of 3 or 5 s. One host reaches no other, and the cluster stays healthy without end.

**Cause.** Each age in a `SessionStatus` restarts with the session, and a session that has not connected had 20 s.

**Fix.** A `PathHistory` for each incarnation of a peer adds up the silence, and the time without any confirmation, over sessions.
The agent samples once a second, and a whole session can lie between two samples, so it compares totals of handshakes, confirmations and
deliveries. The 20 s apply only to an incarnation that has never connected. A path that passes handshakes and no data is reported as
slow, which only stalls: a session that closes early cannot tell lost data from a slow handler.

**Tests.** `FaultsShowAlthoughTheApplicationClosesSessionsAfterATimeout`. A quarter of the simulator's random runs now close their sessions.

**A regression, found by the tester of the detector, a model.** Sessions that were closed after 0.5 s without a flush never saw their delayed
confirmations, and made a healthy cluster `stalled`. A sample now counts only if a confirmation is due (`PathHistoryTest`).

**Short sessions, from the same tester.** Sessions of under about 1.5 s missed the samples: with a timeout of 200 ms and a retry every 3 s, a cut between two hosts
stayed hidden. Counting such sessions was rejected on paper, because a healthy one also ends without a confirmation, which was the regression above.
Each close with unconfirmed messages now starts a probe of that peer, padded to the size of those messages. One success ends the check, and failures for
`report_timeout_s` make the path slow. That also covers attempts more than 10 s apart, and a path that drops only large packets.
Tests: `CutShowsHoweverSoonTheApplicationClosesEachSession` and `ClosedSessionTest`.
A probe cannot show a worker that hangs, so a close after an unanswered `flush` also counts as a sample, if the session was connected for 100 ms
(`WorkerThatNeverConfirmsShowsAlthoughEachFlushTimesOutEarly`).
Cost: one connection for each such close, and at most one a second for each peer.

**Three holes, found by a tester of that fix, a model.** The probe succeeded where the session failed, and the cluster stayed healthy for 40 s:

| Fault | Fix |
| --- | --- |
| A proxy on one path accepts, and forwards nothing | Only an answer is a success |
| The payload fits the path's MTU, and its record does not. Or many small messages share packets | The probe has the size of all unconfirmed messages, plus 256 bytes for each |
| The peer refuses this daemon's certificate, and not the reverse | Such a session counts as a sample of an overdue confirmation |

`ClosedSessionsAreABadPathIfNoProbeIsAnsweredOrACertificateIsRefused` tests the first and the last. Only the tester's script covers the size.

**A hung worker, found by a tester of the core, a model.** The senders' evidence still missed it for 40 s: if the hung daemon also sent messages, if the
senders used `call` or no `flush`, or if they were clients. The receiver knows its unconfirmed deliveries in all these cases, so `EndedSessionTracker` keeps each closed or
timed-out session while it has one, and its age counts toward `stall_threshold_s`. Test: `DeliveryOfAClosedSessionStallsItsReceiverUntilItIsConfirmed`.
Cost: one `get_status` for each close, and one a second for each session that is kept.

**Two false stalls of that fix, found by reading.** The tracker aged a session while it had any `inbox_bytes`. So a delivery that only a deferred send held made its receiver `stalled` for another peer's fault,
and a new delivery inherited the age of a confirmed one. The end of a session now records the age of its last deliveries, and the tracker reports no more than the session's `delivery_stall`.
Both cases of `EndedSessionTrackerTest` failed before.
