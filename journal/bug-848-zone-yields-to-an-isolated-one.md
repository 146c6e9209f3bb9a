# Bug 848: a small zone yielded to the rest of an isolated one

**Found by** `TopologySweepTest`, with seed 701469 and up to 100 hosts. It fails on da47d6c8 too.

**Symptom.** An idle zone of 27 daemons was cut from two others, of 24 and 6. After 14 mark-downs and 13 flags in that zone, the healthy zone of 6 was marked down too. So a majority was unavailable.

**Cause.** The isolated zone had yielded on one link, which left the other as the only new cut. Its 13 daemons that were still up outnumbered the small zone.
They did not count as faulty, because the vertex cover of the first link's paths chose the zone of 24.

**Fix.** A zone of which most is down or flagged explains its bad paths, unless it has a majority.

**Test.** `ConstantCutTest.SmallZoneDoesNotYieldToTheRestOfAnIsolatedOne`.

**Cost.** A real cut between such a zone and a smaller one is left to the rules for hosts.
