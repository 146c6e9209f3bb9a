# Bug 895: during an upgrade, a cut zone was not flagged

**Found by** a tester of the fix of [bug 833](bug-833-zone-and-hosts-both-blamed.md), a model. That fix caused it, and no release has it.

**Symptom.** Only the smaller of two cut zones was upgraded, and a third zone was not. It got no flag, and was down after up to 14 s, not 8 s.

**Cause.** Daemons of release 0.5.0 report no answers to their probes. The leader took that for the loss of the kept zone's link to the third one.

**Fix.** That conclusion now also needs a reported failure of such a probe.

**Limit.** In that phase of an upgrade, a host that fails in one of the two old zones during the cut can still supply that failure.

**Test.** `ZoneIsFlaggedAlthoughOnlyItsDaemonsReportTheAnswersToTheirProbes` fails without the fix.
