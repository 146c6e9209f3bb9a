# Bug 850: a stall ended and returned during a wide cut

**Found by** `TopologySweepTest`, with seed 807752 and up to 24 hosts, and seed 203842 with up to 100. Both fail on da47d6c8.

**Symptom.** About 40% of the hosts were cut off, and had few sessions. While they were marked down one after another, one daemon became `stalled` three times. No mark-down or flag was wrong.

**Cause.** A bad path stalls the end that the vertex cover chooses, and each mark-down changes that cover. A trace showed the daemon leave and enter it while its own paths did not change.

**Fix.** While any running daemon is blamed, a stall lasts as long as its daemon has a bad path to one that is up (`keep_stalls_during_mark_downs`).

| Option, rejected on paper | Reason |
| --- | --- |
| Always keep a stall while its path is bad | Both ends of a host's first bad path are stalled. The healthy end would stay so after further paths had shown the faulty one |
| Keep only a stall that has returned once | A new leader does not know that, and seed 203842 has a change of the leader |

**Cost.** In a wide cut, a daemon on the healthy side can stay `stalled` until its cut-off peers are down.

**Test.** `ConstantCutTest.MarkDownsOfOtherDaemonsEndNoStall` was an expected failure.
