# Replacing the leader cancels watches that have no change

Found by the tester of histories, a model. After `monitor add --wait` and `monitor remove` of the leader, the new monitor led, and 20 of 20 idle watches ended with `not_found`.

## Cause

A waiting watch learned the applied index only at the end of its wait, after up to 5 s, or after 8 MiB of log. The new monitor's log started at its sync, after the watch's version.

## Fix

The leader sends `WatchProgress` after it applies a member list, and before it refuses the waiting watches at the end of its leadership. A promotion follows the sync, so the first also
covers a crash of the leader. Neither can skip a change: an applied change removes its watches from the table before the index advances. A leader that has failed sends none,
because its store may have diverged. The cost is one message for each client with a waiting watch.

## Still open

A wiped voter syncs without a change of the members. If the leader then crashes before a waiting watch's wait has ended, and that voter wins the election, the watch is cancelled.
Progress at each tick (argued) would shorten that interval without closing it, at ten messages a second for each client. Only a sync that also copies the log would close it.

## Tests

`WatchFailoverTest.IdleWatchContinuesOnAnAddedMonitor`, `DeposedLeaderAdvancesAWaitingWatch` and the tester's script failed before. `WatchWithAnUndeliveredChangeDoesNotAdvance` checks that
no change is skipped. `WatchFailoverKnownIssueTest` has the expected failure.
