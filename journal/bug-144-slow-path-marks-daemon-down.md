# Bug 144: a slow path marked a running daemon down

**Found by** a tester of the core, a model.

**Symptom.** With a round-trip time of 2.2 s, or a queue of 2 s, on one host's link, its daemon was down as `unreachable_address` although it delivered every message.

**Cause.** Each probe of an address had a fixed timeout of 1.5 s for the connect, and again for the answer.

**Fix.** Before the probe of an observed peer expires, its timeout becomes four times the kernel's round-trip time of that peer's session, up to 8 s.
A longer fixed timeout was rejected on paper: it would delay the detection of every wrong address. The probes of neighbors keep 1.5 s, because their
failures only make a daemon that the leader hears `stalled`.

**Test.** `TimeoutFollowsTheRoundTripTimeOfTheSession`.

**Cost.** One listing of the sessions in each poll in which a probe expires. With a round-trip time above 375 ms, a wrong address is down later.

## Congestion

**Symptom.** Five daemons replicate 4 KiB writes, and one host's link falls to 1 Mbit/s with a queue of 2 s. In 6 of 24 runs of 70 s, its daemon was down, as `no_progress` or `unreachable_address`.

**Cause.** The full queue drops packets, and each retransmission takes seconds. One session received nothing for 10 s while it heard the daemon, which is also how a small MTU looks. Probes lost packets likewise.

**Fix.** An observer reports a silent path, one without progress and a failed probe as merely slow, until the fault has lasted for 16 round trips, or 60 s. It uses the highest round-trip time of
the last 30 s, because congestion also ends connections. Another name at an address is still reported at once. None of 18 runs had a mark-down, and the daemon was `stalled` in each.

**Rejected, by reasoning.** Never reporting more than a slow path above some round-trip time would keep a daemon with a small MTU up permanently. Letting one confirming path refute `no_progress`
would hide a fault that spares the daemon's own rack, and does nothing for probes.

**Test.** `FaultOfASlowPathMarksDownOnlyAfterManyRoundTrips` failed before. `PausedDaemonOnASlowPathIsDownInTime` checks that the bound of 10 s still holds.

**Cost.** Above a round-trip time of 310 ms, a daemon that the leader hears is down later for a real fault of its paths, and `stalled` until then. While any path is impaired, each measurement
reads every session's round-trip time from the kernel.

**A regression, found by the tester of that fix, a model.** Three of five daemons with a round-trip time of 1 s were unplugged, and were down only after 19 s. A leader that hears under half of the daemons needs
a report of silence, and got one of a slow path. Such silence is now reported as slow and overdue, which that rule accepts and which blames nobody. Test: `UnpluggedMajorityOnSlowPathsIsDownInTime`.
A first attempt looked for both flags in one `Path`, but each flag has its own. The leader ignores a slow path to a daemon whose last status reported a stalled handler or worker, so that daemon is still down late.
`UnpluggedDaemonThatHadReportedAStallIsDownInTimeOnASlowPath` is the expected failure.

## A path that the session does not measure

**Found by** a tester of the core, a model.

**Symptom.** With 2.2 s on one host's client network alone, its daemon stayed down as `unreachable_address`. With nearly idle sessions on one network, 3 of 9 runs had a temporary mark-down.

**Cause.** The session's round-trip time is that of another network, or has too few samples.

**Fix.** The connect of a probe that has timed out continues for up to 8 s. If it succeeds, the address counts as reachable until the next result, and the kernel's round-trip time of that connect sets the next timeouts.
A timeout of 8 s for every probe was rejected by reasoning, as above. The tester's script passed 3 of 3 runs, and 6 of 6 with idle sessions, with the daemon `stalled`.

**Test.** `ConnectThatSucceedsAfterItsTimeoutWithdrawsTheFailure` failed before. Only the script covers the longer timeouts that follow.

**Cost.** Up to 16 more descriptors while addresses fail.

## Release 0.5.0: an outdated stall

A daemon's last status explained the slow paths to it without end. Now only a current status does, so an unplugged daemon that had reported a stall is down within 10 s.
`UnpluggedDaemonThatHadReportedAStallIsDownInTimeOnASlowPath` is an ordinary test.
