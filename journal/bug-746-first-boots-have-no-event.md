# A new cluster's event log lacked the first boots

Found by the outside check of 0.5.0, in 3 of 4 runs.

## Cause

The map served before the entry that enables the event log had committed.

## Fix

A leader starts the map only after that entry, if every member has reported that it supports it. The boots before a member's first start still have no event.

## Test

`NewLeaderTest.FirstBootOfANewClusterHasAnEvent`.

## Cost

A new cluster's first boot waits for a tick and a commit.
