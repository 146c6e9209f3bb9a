# A forced recovery showed a pending map change in two epochs

Found by a tester of 0.5.0, a model. The call returned the old epoch, and a condition on that failed.

## Cause

The history's first command repeats the changes of the last epoch, because the lost majority may have used that number. The retry and the history still used the old epoch.

## Fix

`MapStore` treats such an epoch as renumbered. A retry gets the new epoch, and a page of the history has one command with all of the changes, deletions included.
No stored record changes.

The first version left the old epoch in the change's event, which the testers' recorded history then showed as an event without a change. A list of events now names the new epoch.
A subscriber that has seen the old epoch still gets the records again with their new one.

## Test

`AdminRetryTest.ChangeThatForcedRecoveriesHaveRenumberedHasOneEpoch` and `EventLogTest.EventNamesTheEpochToWhichRecoveriesHaveMovedItsChange`.

## Cost

None.
