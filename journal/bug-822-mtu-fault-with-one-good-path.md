# Bug 822: a host with too small an MTU stays up if one of its paths works

**Open. Found by** a tester of the fix of [bug 666](bug-666-partial-cut-marks-daemon-down.md), a model. That fix caused it, and no release has it.

**Symptom.** Most peers send only small messages. The large ones of all others but one make no progress, and the host stays `stalled`.

**Cause.** Daemons report only a sample of their good paths, so a path without a report counts as good. One with only small messages has no report either.

**Failed attempt** (2e983c41). Both ends reported every path of a stalled daemon that confirms large messages, and that daemon was blamed if two thirds of the hosts with such reports were bad.
That marked the host down in the simulator. It was undone for [bug 849](bug-849-few-mtu-paths-mark-a-daemon-down.md), because a false mark-down is worse than a stall.

**Left to try.** A separate flag for a session that has ever confirmed large messages would give the exact population. `kConfirming` cannot have that meaning, because it also proves that a witness's own MTU is right.

**Test.** `DetectorKnownIssueTest.HostIsDownIfThreeOfItsFourPathsWithLargeMessagesMakeNoProgress` is an expected failure.
