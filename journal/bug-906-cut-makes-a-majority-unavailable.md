# Bug 906: a cut makes a majority of the daemons unavailable

**Open.** Found by seed 3248251 of the topology sweep, the only failure among [the last 200,000 seeds](stable-verdicts.md#the-sweeps-of-100000-seeds). 24 of 38 daemons are unavailable, and the check allows 18.

The detector of 1fd0b678 fails it too. It is not diagnosed, and no fix was tried. No run of real processes has shown it.

**Test.** `ConstantCutKnownIssueTest.MajorityIsNeverUnavailable` is the expected failure.
