# Bug 833: with few sessions, a healthy zone yielded

**Found by** `TopologySweepTest`. All five seeds fail without this fix.

**Symptom.** A zone was flagged or marked down, and daemons of another zone too, although fewer daemons explained every bad path.

**Cause.** The rule for zones took the absence of a session for evidence, in three ways:

| Seeds | Fault | What the sessions hid | Fix |
| --- | --- | --- | --- |
| 413780, 906186 | Most hosts of a zone are cut off | Its last host still reaches the other zone | Daemons without a failed path probe across the link (`zone_link_probes.cc`) |
| 3000113, 3009503 | A zone is isolated | It has lost its other links too, so the healthy zone must not yield to it | The links of both zones to third ones are probed too |
| 2102261 | The same, with idle sessions | The flags saw the unanswered probes of only one link | The flags defer to the fault locator, which sees the silent paths |

The last three seeds were found while the first fix was tested.

| Option | Result |
| --- | --- |
| Require as many independent bad paths as the zone has daemons | Rejected on paper. It loses the verdict about a real cut beside one faulty host |
| An answer refutes the cut, as a working session does | Rejected on paper. A late answer would end verdicts during the fault. So an answer only prevents new ones |
| Probes for the flags alone | Seed 413780 still failed, 0.5 s later. So both detectors request probes and get their answers |
| Every daemon can probe | Rejected on paper. A small probe passes a link whose MTU is too small |

The probes use the messages of [indirect probes](bug-820-cut-daemon-without-monitor-is-flagged.md), and run during the 1.75 s that a zone's flag waits anyway. A daemon of release 0.5.0 reports no answer,
so a cluster of those behaves as before.

The fix caused two regressions, bugs [895](bug-895-upgraded-zone-is-not-flagged.md) and [896](bug-896-one-daemon-hides-a-zone-mtu-fault.md), which are fixed.

**Cost.** While a cut is suspected and its zone has no verdict, the cluster makes up to 40 connects a second for each probed link, of which there are at most nine for one cut.
Only the rules for hosts apply if a zone without a majority has no route to a third zone by design, and loses its link to a smaller zone that has one.

**Tests.** `CutThroughAZoneWithFewSessionsFlagsNoOtherZone` was an expected failure. `ZoneDoesNotYieldToAnIsolatedOne` and `SmallZoneIsNotFlaggedForItsLinkToAnIsolatedIdleOne` are new.
