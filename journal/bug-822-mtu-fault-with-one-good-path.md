# Bug 822: a host with too small an MTU stayed up if one of its paths worked

**Found by** a tester of the fix of [bug 666](bug-666-partial-cut-marks-daemon-down.md), a model. That fix caused it, and no release has it.

**Symptom.** Most peers sent only small messages. The large ones of all others but one made no progress, and the host stayed `stalled`.

**Cause.** Daemons report only a sample of their good paths, so a path without a report counted as good. One with only small messages has no report either.

**Fix.** Both ends report every path of a stalled daemon that confirms large messages. That daemon is blamed if two thirds of the hosts with such reports are bad.
The usual third would be too little: a good path is reported for only 3 s after each large message, and peers of release 0.5.0 still send the sample.

**Tests.** `HostIsDownIfMostOfItsPathsWithLargeMessagesMakeNoProgress` fails without the fix. `HostStaysUpIfFewOfManyPathsWithLargeMessagesMakeNoProgress` guards against bug 666.

**Cost.** The mark-down follows the stall, so it takes about 4 s longer than with more witnesses. Where large messages are rarer than one in 10 s for each peer, fewer than a third of the paths can suffice.
