# Bug 850: a stall ends and returns during a wide cut

**Open. Found by** `TopologySweepTest`, with seed 807752 and up to 24 hosts. Seed 203842, with up to 100, had the same symptom. Both fail on da47d6c8.

**Symptom.** About 40% of the hosts are cut off, and have few sessions. While they are marked down one after another, one daemon becomes `stalled` three times. No mark-down or flag is wrong.

**Probable cause,** from reading the code. A bad path stalls the end that the vertex cover chooses, and each mark-down changes that cover.

**No code was attempted.** A stall could last while a path that its entry names is still bad. A witness that was stalled in the first, ambiguous seconds would then stay so until its peer is down.

**Test.** `ConstantCutKnownIssueTest.MarkDownsOfOtherDaemonsEndNoStall` is an expected failure.
