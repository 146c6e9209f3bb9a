# The disk that was restored last fails if it misses the cluster's first start

Open. Found by the tester of deployment, a model. Three disks were restored on their machines. The last was down at the first start, and the operator ran `seqlink monitor recover`.
It returned as `failed`. Nothing is lost.

## Cause

A restored log starts at an index that comes from the clock. An unused one matches only the later restores of its backup, because a sync cannot lower a monitor's index.

## Attempts

| Option | Outcome |
| --- | --- |
| An unused restored log also matches earlier restores (built) | The tester's script still fails: the monitor now stops because its committed index, 38,856 above the cluster's, counts as writes that the recovery gave up |
| Also exempt it from that check, and let a sync lower the index (argued) | The base, the commit index and the applied index never decrease anywhere else. Riskier than one manual wipe |
| The monitor sets its disk aside by itself (argued) | An operator who restores again, one machine at a time, would silently get the earlier restore's later writes back |

## Test

`test_restore_known_issue.py` is the expected failure.

## Fixed in 0.5.0

`restore` writes one disk under a cluster ID that it draws, and the other monitors start empty ([the design](one-source-per-history.md)). No two restored disks belong to one cluster, so the log state
for unused restores is deleted. `test_monitor_that_misses_the_first_start_joins_later` replaces the expected failure.

Disks that 0.4.0 restored at different times, and that have never run, no longer match under 0.5.0. Start them once with 0.4.0, or restore again.
