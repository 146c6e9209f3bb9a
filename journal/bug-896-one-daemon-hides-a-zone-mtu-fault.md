# Bug 896: one daemon's probe hid an MTU fault between zones

**Found by** a tester of the fix of [bug 833](bug-833-zone-and-hosts-both-blamed.md), a model. That fix caused it, and no release has it. Its author had recorded it as a cost.

**Symptom.** A link between two zones dropped large packets, and one daemon had no session across it. No daemon was flagged.

**Cause.** That daemon's small probe passed, which prevented the verdict.

**Fix.** The leader also has the path of one failed session probed in each direction. If that probe passes, the link's answers count for nothing.

**Test.** `ZoneIsFlaggedAlthoughTheSmallProbesOfADaemonWithoutSessionsPassItsLink` fails without the fix.
