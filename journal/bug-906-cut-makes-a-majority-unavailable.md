# Bug 906: a cut made a majority of the daemons unavailable

**Found by** seed 3248251 of the topology sweep, the only failure among [200,000 seeds](stable-verdicts.md#the-sweeps-of-100000-seeds). 24 of 38 daemons were unavailable.

**Cause.** The cut separates one whole zone and parts of two others from the rest. The sessions are idle, so the first evidence shows only that the link between two zones is lost,
and the smaller of them is flagged. It is on the larger side of the cut. 16 s later the keepalives show the whole cut, and the other side's 18 daemons are marked down.
The flags' limit counted mark-downs, but the mark-downs' limit did not count flags.

**Fix.** One limit for both: a mark-down also counts the flagged daemons that the leader hears. In that seed the 18 stay `stalled`, like any suspects that would make a majority.

Ending the flags in the epoch of the mark-downs would resolve that cut. It was not tried, because a verdict would then end during a constant fault, which the sweep forbids.

**Test.** `ConstantCutTest.FlagsOnOneSideAndMarkDownsOnTheOtherAreNoMajority`.
