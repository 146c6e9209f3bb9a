# Bug 833: a cut through one zone gets another, small one flagged

**Open. Found by** `TopologySweepTest`, with seed 413780 and up to 100 hosts. It fails on da47d6c8 too. So does seed 906186, in which five of a zone's six hosts are cut off with one other, and all six are flagged.

**Symptom.** Three of a zone's four hosts, in two racks, are cut off. The fourth has no session with another zone, of three daemons. That zone is flagged, and one of the cut-off daemons is marked down.
So four of nine are unavailable, where three would explain every bad path.

**Cause.** No path between the two zones works, so the rule for zones applies. It prefers a zone to single daemons once their bad paths outnumber half of it, because sparse sessions hide most of a real cut.

**No code was attempted.** Requiring as many independent bad paths as the zone has daemons, once a daemon of the other zone has bad paths elsewhere, would lose the verdict about a real cut beside one faulty host.
The leader could instead have daemons without a session probe across the link. One answer would refute the cut, and [indirect probes](bug-820-cut-daemon-without-monitor-is-flagged.md) have the messages for that.

**Test.** `ConstantCutKnownIssueTest.CutThroughAZoneWithFewSessionsFlagsNoOtherZone` is an expected failure.
