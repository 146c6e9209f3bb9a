# Bug 821: a new leader ended the flags of a cut-off zone

**Found by** `TopologySweepTest`, with seed 108798 and up to 100 hosts.

**Symptom.** Two daemons of a zone of four were down, and the other two flagged for their zone's link. The flags ended 5 s after a change of the leader, during the cut.

**Cause.** Since [bug 750](bug-750-zone-flag-ends-during-a-wide-cut.md), a proven cut needs fewer bad paths to last. Only the old leader knew of that proof.

**Fix.** For the flags, a zone has yielded while most of it is down or flagged, which the map shows. A new verdict still needs the full proof.

In seed 600478 with up to 24 hosts, a new leader ended such a flag after 100 ms, before it had the reports that show the cut. It now keeps an inherited flag of a daemon with a `zone` label for 2.5 s.
So a daemon that returns during an election is available up to that much later.

| Failed attempt | Result |
| --- | --- |
| Flags lower only the threshold | A second link of that zone then counted as a new cut, two of which are a wider fault, and the flags ended (seeds 200224 and 200680, of 6,000) |
| Flags count like mark-downs for the fault locator too | A flag made it discount the witnesses against a down daemon of the other zone, which came up (seed 21974) |

**Tests.** `ConstantCutTest.FlagsOfAZoneOutlastAChangeOfTheLeader` and `NewLeaderCollectsReportsBeforeItEndsTheFlagsOfAZone`, and `FlagsOfAZoneOutlastTheSuspicionOfAnotherLink` for the first attempt.
